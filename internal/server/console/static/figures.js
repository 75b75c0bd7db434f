// The numbers on a card. A ranking or a question by groups has many, of which the first is the card's headline.
import { groupName, interval, naturally, number } from "./format.js";
import { aggregateOf, decisionOf, groupingOf, isRanking } from "./syntax.js";

/** A wall shows as many of them as fit. */
const MOST_FIGURES = 13;

/** @typedef {{name: string, text: string}} Figure */

/**
 * @param {string} query
 * @param {Reply | undefined} reply
 * @returns {Figure[]}
 */
export function figuresOf(query, reply) {
  if (!reply || !Number.isFinite(reply.high - reply.low)) return [{ name: "", text: "No current value" }];
  const figure = (/** @type {string} */ name, /** @type {{low: number, high: number}} */ bound) => ({ name, text: interval(bound, reply.unit) });
  const ranked = isRanking(query) && !decisionOf(query);
  // One dead meter refuses a whole ranking, and must not hide the hottest of the others.
  const best = (/** @type {Group | Reply} */ result) => (ranked && (result.reachable?.listed ?? result.listed)) || [];
  if (reply.groups?.length) {
    const label = groupingOf(query);
    const entries = reply.groups.map((group) => ({ group, first: best(group).at(0) }));
    const value = (/** @type {typeof entries[0]} */ { group, first }) => (lowestFirst(query) ? (first ?? group).high : -(first ?? group).low);
    return entries.sort((a, b) => urgency(a.group) - urgency(b.group) || value(a) - value(b) || naturally(a.group.value, b.group.value)).slice(0, MOST_FIGURES)
      .map(({ group, first }) => figure(`${["● ", "✕ ", ""][urgency(group)]}${label} ${groupName(group.value)}${first ? `, ${first.id}` : ""}`.trim(), first ?? group));
  }
  if (best(reply).length > 0) return best(reply).slice(0, MOST_FIGURES).map((sensor) => figure(sensor.id, sensor));
  return [figure(isRanking(query) ? placeOf(query) : "", reply)];
}

/** @param {Group} group */
function urgency({ status, verdict }) {
  return verdict === "yes" ? 0 : status === "answer" ? 2 : 1;
}

/** @param {string} query */
export function lowestFirst(query) {
  return decisionOf(query)?.below ?? ["min", "bottomk"].includes(aggregateOf(query));
}

/**
 * A ranking's own interval is that of its last place.
 * @param {string} query
 */
export function placeOf(query) {
  return `Place ${number(Number(/\(\s*(\d+)/.exec(query)?.[1]))}`;
}
