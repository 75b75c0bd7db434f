// The standing questions: which hold, and since when. Reading them asks the field nothing.
import { find, findAs, make, setText, showNotice } from "./dom.js";
import { ageOf, clockTime, counted, duration, groupName, interval, naturally, number, others, someOf, words } from "./format.js";
import { showHistory } from "./history.js";
import { getJSON, Mistake, NoToken, serverNow, sleep } from "./http.js";
import { hashOf, readPlace } from "./link.js";
import { showTable } from "./table.js";
import { stopwatch } from "./watch.js";

const EVERY_MS = 1000;
const IDLE_MS = 200;
const TIMEOUT_MS = 5000;
/** A reading is shown for this long after it was asked for. */
const LASTS_MS = 4000;
/** The line above the cards gives the age of a reply that is older than this. */
const OLD_REPLY_MS = 5000;

/** @type {Record<string, string>} in the order in which they need attention */
const STATES = { holds: "● HOLDS", unknown: "✕ CANNOT TELL", pending: "◐ PENDING", no: "○ NO", answered: "ANSWER" };
const URGENCY = Object.keys(STATES);

/** @typedef {{question: Standing, name: string, group: string, state: string, yesMs: number, result?: Group | Reply}} Row */

const filter = findAs("#alarm-filter", HTMLInputElement);
/** @type {Row[]} */
let rows = [];
/** @type {(() => number) | undefined} of what is shown, unless that is that the alarms are not known */
let shownAgeMs;
/** At a site with no standing questions, no board needs to be told that they are unknown. */
let siteHasNone = false;

filter.addEventListener("input", showAlarmTable);

function isSeen() {
  return !document.hidden && ["live", "alarms", "wall"].includes(readPlace().view);
}

export async function pollAlarms() {
  for (; ; await sleep(EVERY_MS)) {
    while (!isSeen()) await sleep(IDLE_MS);
    const ageMs = stopwatch();
    /** @type {{questions: Standing[] | null} | Error} */
    const found = await getJSON("v1/questions", { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch((error) => error);
    if (found instanceof Error) {
      withdraw(found instanceof Mistake ? found.message : "This page's server has not given them.");
      if (found instanceof NoToken) showHistory([]);
      continue;
    }
    const questions = found.questions ?? [];
    [shownAgeMs, siteHasNone] = [ageMs, questions.length === 0];
    rows = questions.flatMap(rowsOf).sort((a, b) => URGENCY.indexOf(a.state) - URGENCY.indexOf(b.state) || naturally(a.name, b.name));
    showSummary();
    showAlarmTable();
    dateAlarms();
    showHistory(questions);
  }
}

let wasSeen = true;

/** Nothing is asked while the alarms are out of sight, so a reading that has grown old meanwhile is no sign of trouble. */
export function dateAlarms() {
  if (shownAgeMs && shownAgeMs() > (wasSeen ? LASTS_MS : EVERY_MS)) {
    if (wasSeen) withdraw("The last reading of them is too old to show.");
    else if (isSeen()) {
      showNone("Asking for the alarms.", "quiet");
      shownAgeMs = stopwatch();
    }
  }
  wasSeen = isSeen();
}

/** @param {Status | undefined} status undefined when the server did not reply */
export function doubtAlarms(status) {
  if (shownAgeMs && !siteHasNone && !status?.ready) withdraw("This page's server is lost, or is not ready.");
}

/** @param {string} why */
function withdraw(why) {
  shownAgeMs = undefined;
  showNone(`✕ The alarms are not known. ${why}`, "unknown");
}

/**
 * @param {string} text
 * @param {string} state
 */
function showNone(text, state) {
  rows = [];
  showNotice("#holding", siteHasNone ? "" : text);
  find("#holding").dataset.state = state;
  setText("#alarms-note", siteHasNone ? text : "");
  showAlarmTable();
}

/**
 * @param {Standing} question
 * @returns {Row[]}
 */
function rowsOf(question) {
  const { name, reply, parts } = question;
  const groups = new Map(reply?.groups?.map((group) => [group.value, group]));
  return parts.map(({ group = "", state, yes_ms = 0 }) => {
    const grouped = groups.size > 0 || group !== "";
    return { question, name: grouped ? `${name} [${groupName(group)}]` : name, group, state, yesMs: yes_ms, result: grouped ? groups.get(group) : reply };
  });
}

/**
 * A run of yes is counted up to the latest reply.
 * @param {Row} row
 */
function since({ question, yesMs }) {
  return clockTime((question.reply?.instant_ms ?? serverNow()) - yesMs);
}

/**
 * Each question is named once, so that one with many groups hides no other. A likely alarm comes first.
 * @param {Row[]} unknown
 */
function blindNames(unknown) {
  const likely = (/** @type {Row} */ row) => Number(row.result?.reachable?.verdict === "yes");
  /** @type {Map<Standing, Row[]>} */
  const byQuestion = new Map();
  for (const row of unknown.toSorted((a, b) => likely(b) - likely(a))) {
    if (!byQuestion.get(row.question)?.push(row)) byQuestion.set(row.question, [row]);
  }
  return [...byQuestion].map(([{ name }, own]) =>
    (own.length > 1 ? `${name} [${someOf(own.map(({ group }) => groupName(group)))}]` : own[0].name) + (likely(own[0]) ? " (yes where reachable)" : ""));
}

function showSummary() {
  // Only a decision has no accuracy.
  const alarms = rows.filter(({ question }) => (question.accuracy ?? null) === null);
  const [holding, unknown, pending] = ["holds", "unknown", "pending"].map((state) => alarms.filter((row) => row.state === state));
  const unknownFigures = rows.filter(({ state }) => state === "unknown").length - unknown.length;
  const partial = [...new Set(alarms.filter(({ question }) => question.reply?.skipped).map(({ question }) => question.name))];
  const oldestMs = alarms.reduce((most, { question }) => Math.max(most, question.age_ms ?? 0), 0);
  const newest = holding.toSorted((a, b) => a.yesMs - b.yesMs);
  showNotice("#holding", rows.length === 0 ? "" : [
    holding.length > 0 && `● ${number(holding.length)} holding: ${someOf(newest.map((row, i) => (i < 5 ? `${row.name} since ${since(row)}` : "")))}.`,
    unknown.length > 0 && `✕ Cannot tell: ${someOf(blindNames(unknown))}.`,
    holding.length + unknown.length === 0 && (alarms.length > 0 ? "○ No alarm holds." : "No alarm is set."),
    pending.length > 0 && `◐ ${number(pending.length)} pending.`,
    partial.length > 0 && `△ Sensors that are out of service are left out of ${someOf(partial)}.`,
    oldestMs > OLD_REPLY_MS && `The oldest reply was asked ${duration(oldestMs)} ago.`,
    unknownFigures > 0 && `✕ No answer for ${counted(unknownFigures, "standing figure")}.`,
  ].filter(Boolean).join(" "));
  find("#holding").dataset.state = holding.length > 0 ? "holds" : unknown.length > 0 ? "unknown" : "quiet";
  setText("#alarms-note", rows.length > 0 ? "Pick a name to see its last hours." : "There are none. Add one with: bracket question add");
}

/** @param {Row} row */
function notesOf({ question: { reply, problem }, state, result }) {
  if (!reply) return problem ?? "";
  if (!result && Number.isFinite(reply.high - reply.low)) return "Its sensors were retired or relabelled while its alarm was on";
  return [
    state === "unknown" && words(reply.reason),
    result?.reachable && others(result.reachable, reply.unit),
    // A reply does not say which groups they are of.
    reply.skipped && `△ ${reply.groups ? "The question leaves" : "Leaves"} out ${counted(reply.skipped.length, "sensor")}, out of service: ${someOf(reply.skipped)}`,
  ].filter(Boolean).join(". ");
}

export function showAlarmTable() {
  const [place, wanted] = [readPlace(), filter.value.trim().toLowerCase()];
  showTable("#alarms table", ["Name", "State", "Yes since", "Question", "Interval", "Age", "Notes"],
    rows.filter(({ name }) => name.toLowerCase().includes(wanted)),
    (row) => {
      const { question: { name, query, reply, age_ms = 0 }, group, state, result } = row;
      const unit = reply?.unit ?? "";
      return [
        Object.assign(make("a", row.name), { href: hashOf({ ...place, standing: name, group }) }),
        STATES[state] ?? state,
        state === "holds" || state === "pending" ? `${since(row)} (${duration(row.yesMs)})` : "–",
        query,
        result && Number.isFinite(result.high - result.low) ? interval(result, unit) : "No current value",
        reply ? ageOf(reply, age_ms + (shownAgeMs?.() ?? 0)) : "–",
        notesOf(row),
      ];
    },
    ({ state }) => state === "holds" || state === "unknown");
}
