// A standing question as one row for each of its groups or sensors, and what can be said of a row.
import { causesOf } from "./blame.js";
import { clockTime, counted, groupName, interval, naturally, number, others, REASONS, someOf } from "./format.js";
import { serverNow } from "./http.js";
import { reasonsOutOfService } from "./meters.js";
import { unitOfCounted } from "./units.js";

/** @type {Record<string, string>} in the order in which they need attention */
export const STATES = { holds: "● HOLDS", unknown: "✕ CANNOT TELL", pending: "◐ PENDING", cleared: "◌ CLEARED", no: "○ NO", answered: "ANSWER" };
const URGENCY = Object.keys(STATES);
const SEVERITIES = ["critical", "warning", "info"];

/**
 * An alarm stays raised until its question says no, so it may be so in a state other than holds.
 * @typedef {{question: Standing, part: Part, name: string, state: string, raised: boolean, raisedAtMs?: number, result?: Group | Reply}} Row
 */

/**
 * The most urgent come first.
 * @param {Standing[]} questions
 */
export function rowsOf(questions) {
  return questions.flatMap(partsOf).sort((a, b) => byNeed(a, b) || URGENCY.indexOf(a.state) - URGENCY.indexOf(b.state) || naturally(a.name, b.name));
}

/**
 * Raised alarms come first: those that nobody has seen, and then by severity.
 * @param {Row} a
 * @param {Row} b
 */
export function byNeed(a, b) {
  const rank = (/** @type {Row} */ { raised, part, question }) =>
    (raised ? SEVERITIES.indexOf(severityOf(question)) + (part.acknowledged ? SEVERITIES.length : 0) : 2 * SEVERITIES.length);
  return rank(a) - rank(b);
}

/**
 * Only a decision has no accuracy.
 * @param {Standing} question
 */
export function isAlarm({ accuracy }) {
  return (accuracy ?? null) === null;
}

/** @param {Standing} question */
export function severityOf({ severity }) {
  return severity ?? SEVERITIES[0];
}

/**
 * @param {Standing} question
 * @returns {Row[]}
 */
function partsOf(question) {
  const { name, reply, parts } = question;
  const groups = new Map(reply?.groups?.map((group) => [group.value, group]));
  return parts.map((part) => {
    const { group = "", state, yes_ms = 0, raised_at_ms, cleared } = part;
    const grouped = groups.size > 0 || group !== "";
    // A run of yes is counted up to the latest reply.
    const heldAtMs = state === "holds" ? (reply?.instant_ms ?? serverNow()) - yes_ms + (question.for_ms ?? 0) : undefined;
    const raisedAtMs = raised_at_ms ?? heldAtMs;
    return {
      question, part, name: grouped || part.sensor || part.others !== undefined ? `${name} [${partName(part)}]` : name, state: cleared && state === "no" ? "cleared" : state,
      raised: raisedAtMs !== undefined && !cleared, raisedAtMs, result: grouped ? groups.get(group) : reply,
    };
  });
}

/** @param {Part} part */
export function partName({ group = "", sensor, others }) {
  return sensor ?? (others === undefined ? groupName(group) : counted(others, "other sensor"));
}

/** @param {Row} row */
export function valueOf({ question: { each, query, reply }, part: { sensor, low = NaN, high = NaN }, result }) {
  const bound = each ? { low, high } : result;
  if (!bound || !Number.isFinite(bound.high - bound.low)) return "No current value";
  return interval(bound, !each ? reply?.unit ?? "" : sensor ? unitOfCounted(query) : "past the limit");
}

/** @param {Row} row */
export function since({ raisedAtMs = 0 }) {
  return `since ${clockTime(raisedAtMs)}`;
}

/**
 * Why Bracket cannot tell. A reply does not say which of its groups a blocker is in.
 * @param {Row} row
 */
export function blindness({ question: { reply, clear_margin }, part: { sensor }, result }, brief = false) {
  const named = sensor && reply?.sensors ? doubtAbout(sensor, reply, brief) : undefined;
  if (named) return [named];
  if (clear_margin && result?.verdict === "no") return [`Inside its limit, but not yet by its margin of ${number(clear_margin, 6)}, so its alarm may still be on`];
  if (sensor && reply?.sensors) {
    const doubts = [clear_margin && "inside its margin", reply.unreachable > 0 && "silent or reading badly", "not known closely enough"];
    return [`It is ${doubts.filter(Boolean).join(", or ")}`];
  }
  if (!reply?.reason) return [];
  const causes = causesOf(reply, brief);
  if (causes.length === 0) return [(REASONS[reply.reason] ?? reply.reason).replace(/\.$/, "")];
  const shared = (reply.groups?.filter(({ status }) => status !== "answer").length ?? 0) > 1;
  return shared ? causes.with(0, `In this group or another: ${causes[0]}`) : causes;
}

/**
 * One sensor may be in doubt although the count is settled, and the reply then names no blocker.
 * @param {string} sensor
 * @param {Reply} reply
 * @param {boolean} brief
 */
function doubtAbout(sensor, { out_of_range, blocked_stations }, brief) {
  const reason = reasonsOutOfService().get(sensor);
  if (reason) return brief ? "Out of service" : `Out of service: ${reason}`;
  const own = blocked_stations?.filter(({ sensors }) => sensors.includes(sensor)).map((station) => ({ ...station, sensors: [sensor] }));
  return causesOf({ blockers: [sensor], blocked_stations: own, out_of_range }).at(0);
}

/** @param {Row} row */
export function notesOf(row) {
  const seen = row.part.acknowledged;
  return [seen && `✓ Acknowledged by ${seen.by} at ${clockTime(seen.at_ms)}`, troublesOf(row)].filter(Boolean).join(". ");
}

/** @param {Row} row */
function troublesOf(row) {
  const { question: { reply, problem, each, clear_margin }, state, result } = row;
  if (!reply) return problem ?? "";
  if (!result && Number.isFinite(reply.high - reply.low)) return "Its sensors were retired, relabelled or left out while its alarm was on";
  // Without a sensor that is off its scale, the others' no would be false comfort.
  const comforting = result?.reachable?.verdict === "no" && reply.out_of_range?.some((id) => reply.blockers?.includes(id));
  return [
    ...(state === "unknown" ? blindness(row) : []),
    state === "holds" && clear_margin && result?.verdict === "no" && `Inside its limit, but not yet by its margin of ${number(clear_margin, 6)}`,
    result?.reachable && !comforting && !each && others(result.reachable, reply.unit),
    reply.skipped && `△ ${reply.groups ? "The question leaves" : "Leaves"} out ${counted(reply.skipped.length, "sensor")}, out of service: ${someOf(reply.skipped)}`,
  ].filter(Boolean).join(". ");
}
