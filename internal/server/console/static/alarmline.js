// The line at the top of every view. A narrow screen has room for only its counts.
import { blindness, byNeed, isAlarm, partName, severityOf, since } from "./alarmrows.js";
import { find, setText } from "./dom.js";
import { counted, duration, number, someOf } from "./format.js";

/** The line gives the age of a reply that is older than this. */
const OLD_REPLY_MS = 5000;
const FEW_HOLDS = 3;

/** @typedef {import("./alarmrows.js").Row} Row */

/**
 * @param {string} text hides it, if empty
 * @param {string} state
 */
export function showLine(text, state, brief = text) {
  setText("#holding", text);
  setText("#holding-brief", brief);
  find("#alarm-line").hidden = text === "";
  find("#alarm-line").dataset.state = state;
}

/** @param {Row[]} rows */
export function summarize(rows) {
  const alarms = rows.filter(({ question }) => isAlarm(question));
  const [raised, seen] = [alarms.filter(({ raised }) => raised), alarms.filter(({ part }) => part.acknowledged)];
  const holding = alarms.filter(({ state, raised }) => state === "holds" || (raised && state === "pending"));
  const unknown = alarms.filter(({ state }) => state === "unknown");
  const pending = alarms.filter(({ state, raised }) => state === "pending" && !raised);
  const unknownFigures = rows.filter(({ state }) => state === "unknown").length - unknown.length;
  const partial = [...new Set(alarms.filter(({ question }) => question.reply?.skipped).map(({ question }) => question.name))];
  const oldestMs = alarms.reduce((most, { question }) => Math.max(most, question.age_ms ?? 0), 0);
  const newest = holding.toSorted((a, b) => byNeed(a, b) || (b.raisedAtMs ?? 0) - (a.raisedAtMs ?? 0));
  const line = (/** @type {boolean} */ whole) => (rows.length === 0 ? "" : [
    holding.length > 0 && `● ${number(holding.length)} holding${whole ? `: ${someOf(holdingNames(newest))}` : ""}.`,
    unknown.length > 0 && `✕ Cannot tell: ${whole ? someOf(blindNames(unknown)) : number(unknown.length)}.`,
    holding.length + unknown.length === 0 && (alarms.length > 0 ? "○ No alarm holds." : "No alarm is set."),
    seen.length > 0 && `✓ ${number(seen.length)} acknowledged.`,
    pending.length > 0 && `◐ ${number(pending.length)} pending.`,
    partial.length > 0 && (whole ? `△ Sensors that are out of service are left out of ${someOf(partial)}.` : "△ Sensors left out."),
    oldestMs > OLD_REPLY_MS && whole && `The oldest reply was asked ${duration(oldestMs)} ago.`,
    unknownFigures > 0 && `✕ No answer for ${counted(unknownFigures, "standing figure")}.`,
  ].filter(Boolean).join(" "));
  showLine(line(true), raised.some(({ part }) => !part.acknowledged) ? "holds" : raised.length + unknown.length > 0 ? "unknown" : "quiet", line(false));
}

/**
 * A question with many holds is named once, so that it hides no other.
 * @param {Row[]} holding
 */
function holdingNames(holding) {
  const named = byQuestion(holding).flatMap((own) => (own.length > FEW_HOLDS ? [{ ...own[0], raisedAtMs: firstRaised(own), name: `${own[0].question.name} [${number(own.length)} alarms]` }] : own));
  return named.map((row, i) => (i >= 5 ? "" : [row.part.acknowledged && "✓", row.name, `(${severityOf(row.question)})`, since(row)].filter(Boolean).join(" ")));
}

/** @param {Row[]} rows */
function firstRaised(rows) {
  return rows.reduce((first, { raised, raisedAtMs = Infinity }) => (raised ? Math.min(first, raisedAtMs) : first), Infinity);
}

/** @param {Row[]} rows */
function byQuestion(rows) {
  /** @type {Map<Standing, Row[]>} */
  const found = new Map();
  for (const row of rows) {
    if (!found.get(row.question)?.push(row)) found.set(row.question, [row]);
  }
  return [...found.values()];
}

/**
 * Each question is named once, so that one with many groups hides no other. A likely alarm comes first, and only that has room for its cause.
 * @param {Row[]} unknown
 */
function blindNames(unknown) {
  const likely = (/** @type {Row} */ row) => (row.raised ? 2 : Number(!row.question.each && row.result?.reachable?.verdict === "yes"));
  return byQuestion(unknown.toSorted((a, b) => likely(b) - likely(a))).map((own, i) => {
    const notes = [["", "yes where reachable", `raised ${since({ ...own[0], raisedAtMs: firstRaised(own) })}`][likely(own[0])], i === 0 && own.length === 1 && blindness(own[0], true)[0]].filter(Boolean);
    return (own.length > 1 ? `${own[0].question.name} [${someOf(own.map(({ part }) => partName(part)))}]` : own[0].name) + (notes.length > 0 ? ` (${notes.join(". ")})` : "");
  });
}
