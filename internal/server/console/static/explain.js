// A card's sensors, one by one. That is a query of its own with a longer deadline, so that it changes no card's result.
import { takeConnection } from "./connections.js";
import { MOST_NAMED, REASONS } from "./format.js";
import { getJSON } from "./http.js";
import { LONGEST_DEADLINE_MS, stopwatch } from "./watch.js";

// What a server keeps back from the deadline for each sensor that it explains.
const MS_TO_EXPLAIN = 0.005;

/** @type {Record<string, string>} */
export const TROUBLES = {
  silent: "silent",
  too_slow: "too slow for this deadline",
  bad_reading: "bad reading",
  out_of_service: "out of service",
};

/**
 * A sensor that blocks the card, but not this query, is too slow for the card's own deadline.
 * @param {import("./card.js").Card} card
 * @param {AbortSignal[]} signals
 * @returns {Promise<Explained>}
 */
export async function explain(card, ...signals) {
  const { question, reply: before } = card;
  const deadline_ms = Math.min(LONGEST_DEADLINE_MS, question.deadline_ms + Math.ceil(card.sensors * MS_TO_EXPLAIN));
  const body = JSON.stringify({ query: question.query, accuracy: question.accuracy || null, deadline_ms, explain: true, hurry: true, client: "console" });
  const release = await takeConnection(deadline_ms);
  const [ageMs, timeoutMs] = [stopwatch(), 2 * deadline_ms + 1000];
  /** @type {Reply} */
  const reply = await getJSON("v1/query", { method: "POST", body, signal: AbortSignal.any([...signals, AbortSignal.timeout(timeoutMs)]) }).finally(release);
  if (reply.reason === "no_quorum") throw new Error(REASONS.no_quorum);
  if (!reply.explain) throw new Error("The server had no time to explain. Try again, or allow a longer deadline.");
  const blockers = new Set((before?.blockers ?? []).concat(card.reply?.blockers ?? []));
  const slow = reply.explain.filter(({ sensor, why }) => blockers.has(sensor) && !(why in TROUBLES));
  for (const sensor of slow) sensor.why = "too_slow";
  const cut = slow.length > 0 && blockers.size >= MOST_NAMED;
  return { reply, sensors: reply.explain, refused: reply.status === "refusal" || slow.length > 0, cut, ageMs, timeoutMs };
}
