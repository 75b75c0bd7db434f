// The standing questions: which hold, and since when. Reading them asks the field nothing.
import { find, findAs, make, setText, showNotice } from "./dom.js";
import { clockTime, duration, groupName, interval, naturally, number, others, someOf, words } from "./format.js";
import { showHistory } from "./history.js";
import { getJSON, Mistake, sleep } from "./http.js";
import { hashOf, readPlace } from "./link.js";
import { showTable } from "./table.js";
import { stopwatch } from "./watch.js";

const EVERY_MS = 1000;
const TIMEOUT_MS = 5000;
/** A reading is shown for this long after it was asked for. */
const LASTS_MS = 4000;

/** @type {Record<string, string>} in the order in which they need attention */
const STATES = { holds: "● HOLDS", unknown: "✕ CANNOT TELL", pending: "◐ PENDING", no: "○ NO", answered: "ANSWER" };
const URGENCY = Object.keys(STATES);

/** @typedef {{question: Standing, name: string, group: string, state: string, yesMs: number, result?: Group | Reply}} Row */

const filter = findAs("#alarm-filter", HTMLInputElement);
/** @type {Row[]} */
let rows = [];
let shownAgeMs = () => 0;
/** At a site with no standing questions, no board needs to be told that they are unknown. */
let siteHasNone = false;

filter.addEventListener("input", showAlarmTable);

export async function pollAlarms() {
  for (; ; await sleep(EVERY_MS)) {
    if (document.hidden || !["live", "alarms", "wall"].includes(readPlace().view)) continue;
    const ageMs = stopwatch();
    /** @type {{questions: Standing[] | null} | Error} */
    const found = await getJSON("v1/questions", { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch((error) => error);
    if (found instanceof Error) {
      withdraw(found instanceof Mistake ? found.message : "This page's server has not given them.");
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

export function dateAlarms() {
  if (rows.length > 0 && shownAgeMs() > LASTS_MS) withdraw("The last reading of them is too old to show.");
}

/** @param {Status | undefined} status undefined when the server did not reply */
export function doubtAlarms(status) {
  if (rows.length > 0 && !status?.ready) withdraw("This page's server is lost, or is not ready.");
}

/** @param {string} why */
function withdraw(why) {
  rows = [];
  const text = `✕ The alarms are not known. ${why}`;
  showNotice("#holding", siteHasNone ? "" : text);
  find("#holding").dataset.state = "unknown";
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
  return clockTime((question.reply?.instant_ms ?? Date.now()) - yesMs);
}

function showSummary() {
  const [holding, unknown, pending] = ["holds", "unknown", "pending"].map((state) => rows.filter((row) => row.state === state));
  const newest = holding.toSorted((a, b) => a.yesMs - b.yesMs);
  showNotice("#holding", rows.length === 0 ? "" : [
    holding.length > 0 && `● ${number(holding.length)} holding: ${someOf(newest.map((row, i) => (i < 5 ? `${row.name} since ${since(row)}` : "")))}.`,
    unknown.length > 0 && `✕ Cannot tell: ${someOf(unknown.map(({ name, result }) => (result?.reachable?.verdict === "yes" ? `${name} (yes where reachable)` : name)))}.`,
    holding.length + unknown.length === 0 && "○ No alarm holds.",
    pending.length > 0 && `◐ ${number(pending.length)} pending.`,
  ].filter(Boolean).join(" "));
  find("#holding").dataset.state = holding.length > 0 ? "holds" : unknown.length > 0 ? "unknown" : "quiet";
  setText("#alarms-note", rows.length > 0 ? "Pick a name to see its last hours." : "There are none. Add one with: bracket question add");
}

export function showAlarmTable() {
  const [place, wanted] = [readPlace(), filter.value.trim().toLowerCase()];
  showTable("#alarms table", ["Name", "State", "Yes since", "Question", "Interval", "Notes"],
    rows.filter(({ name }) => name.toLowerCase().includes(wanted)),
    (row) => {
      const { question: { name, query, reply, problem }, group, state, result } = row;
      const unit = reply?.unit ?? "";
      const notes = [problem, state === "unknown" && words(reply?.reason), result?.reachable && others(result.reachable, unit)];
      return [
        Object.assign(make("a", row.name), { href: hashOf({ ...place, standing: name, group }) }),
        STATES[state] ?? state,
        state === "holds" || state === "pending" ? `${since(row)} (${duration(row.yesMs)})` : "–",
        query,
        result && Number.isFinite(result.high - result.low) ? interval(result, unit) : "No current value",
        notes.filter(Boolean).join(". "),
      ];
    },
    ({ state }) => state === "holds" || state === "unknown");
}
