// Keeps the standing questions current, and shows their table. Reading them asks the field nothing.
import { acknowledge, awaitsAcknowledgement } from "./acknowledge.js";
import { editAlarm, removeAlarm } from "./alarmform.js";
import { showLine, summarize } from "./alarmline.js";
import { isAlarm, notesOf, rowsOf, severityOf, STATES, valueOf } from "./alarmrows.js";
import { contain } from "./contain.js";
import { action, findAs, make, setText } from "./dom.js";
import { ageOf, clockTime, duration, number } from "./format.js";
import { showHistory } from "./history.js";
import { getJSON, Mistake, NoToken, serverNow, sleep } from "./http.js";
import { hashOf, readPlace } from "./link.js";
import { isOperator, mayAddAlarms, owns } from "./rights.js";
import { showTable, turnToStart } from "./table.js";
import { stopwatch } from "./watch.js";

const EVERY_MS = 1000;
const IDLE_MS = 200;
const TIMEOUT_MS = 5000;
/** A reading is shown for this long after it was asked for. */
const LASTS_MS = 4000;

/** @typedef {import("./alarmrows.js").Row} Row */

const filter = findAs("#alarm-filter", HTMLInputElement);
/** @type {Row[]} */
let rows = [];
/** @type {(() => number) | undefined} of what is shown, unless that is that the alarms are not known */
let shownAgeMs;
/** At a site with no standing questions, no board needs to be told that they are unknown. */
let siteHasNone = false;
/** Only the alarms' own view asks for the rows that are quiet. The line above the others needs none of them. */
let rowsAreWhole = false;

addEventListener("hashchange", () => {
  if (readPlace().view === "alarms" && !rowsAreWhole) renewAlarms();
});

filter.addEventListener("input", () => {
  turnToStart("#alarms table");
  showAlarmTable();
});

export async function pollAlarms() {
  for (; ; await sleep(EVERY_MS)) {
    while (document.hidden) await sleep(IDLE_MS);
    await renewAlarms();
  }
}

let [readingsAsked, readingShown] = [0, 0];

export async function renewAlarms() {
  const [ageMs, reading, whole] = [stopwatch(), ++readingsAsked, readPlace().view === "alarms"];
  /** @type {{questions: Standing[] | null} | Error} */
  const found = await getJSON(whole ? "v1/questions" : "v1/questions?brief=true", { signal: AbortSignal.timeout(TIMEOUT_MS) }).catch((error) => error);
  if (reading < readingShown) return;
  readingShown = reading;
  if (found instanceof Error) {
    withdraw(found instanceof Mistake ? found.message : "This page's server has not given them.");
    if (found instanceof NoToken) showHistory([]);
    return;
  }
  await contain(() => show(found.questions ?? [], ageMs, whole), () => withdraw("This page could not show them."));
}

/**
 * @param {Standing[]} questions
 * @param {() => number} ageMs
 * @param {boolean} whole
 */
function show(questions, ageMs, whole) {
  [shownAgeMs, siteHasNone, rows, rowsAreWhole] = [ageMs, questions.length === 0, rowsOf(questions), whole];
  summarize(rows);
  setText("#alarms-note", siteHasNone ? "There are none." : "Pick a name to see its last hours.");
  showAlarmTable();
  dateAlarms();
  showHistory(questions);
}

let wasSeen = true;

/** Nothing is asked while the tab is hidden, so a reading that has grown old meanwhile is no sign of trouble. */
export function dateAlarms() {
  if (shownAgeMs && shownAgeMs() > (wasSeen ? LASTS_MS : EVERY_MS)) {
    if (wasSeen) withdraw("The last reading of them is too old to show.");
    else if (!document.hidden) {
      showNone("Asking for the alarms.", "quiet");
      shownAgeMs = stopwatch();
    }
  }
  wasSeen = !document.hidden;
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
  showLine(siteHasNone ? "" : text, state);
  setText("#alarms-note", siteHasNone ? text : "");
  showAlarmTable();
}

/** @param {Row} row */
function raisedText({ raised, raisedAtMs }) {
  if (raisedAtMs === undefined) return "–";
  return raised ? make("span", clockTime(raisedAtMs), make("small", `(${duration(Math.max(0, serverNow() - raisedAtMs))})`)) : `Last at ${clockTime(raisedAtMs)}`;
}

/** @param {Row} row */
function stateText({ state, raised, part, question }) {
  if (state === "pending") return `${STATES[state]}, yes for ${duration(part.yes_ms ?? 0)} of ${duration(question.for_ms ?? 0)}${raised ? ", still raised" : ""}`;
  return (STATES[state] ?? state) + (raised && state !== "holds" ? ", still raised" : "");
}

/**
 * A button outlasts the reading that it was made from, so it looks its row up when it is pressed.
 * @param {Row} row
 */
function actionsOf({ question, part, name }) {
  const offer = (/** @type {string} */ text, /** @type {(row: Row) => void} */ act) =>
    action(text, name, () => rows.filter((row) => row.name === name).forEach(act));
  return make("span",
    awaitsAcknowledgement(part) ? offer("Acknowledge", acknowledge) : "",
    owns(question) && mayAddAlarms() ? offer("Edit", (row) => editAlarm(row.question)) : "",
    owns(question) ? offer("Remove", (row) => removeAlarm(row.question)) : "");
}

/** @param {Standing} question */
function termsOf({ clear_margin, labels = {}, owner }) {
  return [clear_margin && `margin ${number(clear_margin, 6)}`, ...Object.entries(labels).map((pair) => pair.join("=")), owner && `kept by ${owner}`].filter(Boolean).join(" · ");
}

export function showAlarmTable() {
  const [place, wanted] = [readPlace(), filter.value.trim().toLowerCase()];
  if (place.view !== "alarms" && rows.length > 0) return;
  const severity = (/** @type {Row} */ { question }) => (isAlarm(question) ? severityOf(question) : "");
  const texts = (/** @type {Row} */ row) => [row.name, row.question.query, termsOf(row.question), severity(row), stateText(row), notesOf(row)];
  const all = rowsAreWhole ? rows : [];
  const found = wanted ? all.filter((row) => texts(row).some((text) => text.toLowerCase().includes(wanted))) : all;
  setText("#alarms-found", all.length > 0 && found.length === 0 ? "No row has that text." : "");
  showTable("#alarms table", ["Name", "State", "Raised", "Severity", "Question", "Interval", "Notes", ...(isOperator() ? [""] : [])], found,
    (row) => {
      const { question, question: { name, reply, age_ms = 0 }, part: { group = "" } } = row;
      return [
        Object.assign(make("a", row.name), { href: hashOf({ ...place, standing: name, group }) }),
        stateText(row),
        raisedText(row),
        severity(row),
        make("span", question.query, make("small", termsOf(question))),
        make("span", valueOf(row), make("small", reply ? ageOf(reply, age_ms + (shownAgeMs?.() ?? 0)) : "")),
        notesOf(row),
        ...(isOperator() ? [actionsOf(row)] : []),
      ];
    },
    ({ state, raised }) => raised || state === "unknown");
}
