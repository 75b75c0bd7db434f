import { takeConnection } from "./connections.js";
import { contain } from "./contain.js";
import { number } from "./format.js";
import { call, Mistake, NoToken, sleep } from "./http.js";
import { aggregateOf, groupingOf } from "./syntax.js";

const SHORTEST_DEADLINE_MS = 20;
export const LONGEST_DEADLINE_MS = 60_000;

/** @type {Reply} */
const NO_SERVER = {
  status: "refusal", reason: "no_server", low: -Infinity, high: Infinity,
  unit: "", sensors: 0, unreachable: 0, probed: 0, cost: 0,
};

/**
 * A server that cannot confirm its inventory gives the widest numbers that JSON has.
 * @param {Reply} reply
 */
function withInfinities(reply) {
  return Number.isFinite(reply.high - reply.low) ? reply : { ...reply, low: -Infinity, high: Infinity };
}

/** Returns a function that tells the time since. It errs high: one clock stops in a suspend, and the other can be set back. */
export function stopwatch() {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

// A mistake may end with the next inventory, and nobody reloads a wall.
const RETRY_MISTAKE_MS = 5000;

/**
 * Asks over and over until the signal ends it. Each round is a request of its own,
 * so a reply's age is known whatever a proxy or a frozen tab does. One that is older than the deadline is a no_server refusal.
 * @param {Question} question
 * @param {{everyMs: number, signal: AbortSignal}} options
 * @param {(reply: Reply, ageMs: () => number) => void} onReply
 * @param {(message: string) => void} onMistake
 */
export async function watch({ query, accuracy, deadline_ms, max_age_ms }, { everyMs, signal }, onReply, onMistake) {
  if (deadline_ms < SHORTEST_DEADLINE_MS || deadline_ms > LONGEST_DEADLINE_MS) {
    return onMistake(`The deadline must be from ${SHORTEST_DEADLINE_MS} to ${number(LONGEST_DEADLINE_MS)} ms.`);
  }
  // A min or a max names its sensor, as the command does, if there is time to spare for that.
  const list = deadline_ms >= 1000 && ["min", "max"].includes(aggregateOf(query)) && !groupingOf(query);
  const body = JSON.stringify({ query, ...(accuracy && { accuracy }), ...(list && { list }), deadline_ms, max_age_ms, hurry: true, client: "console" });
  while (!signal.aborted) {
    const release = await takeConnection(deadline_ms);
    const ageMs = stopwatch();
    /** @type {Reply | Error} */
    const reply = await call("v1/query", { method: "POST", body, signal: AbortSignal.any([signal, AbortSignal.timeout(deadline_ms)]) })
      .then((response) => response.json())
      .then(withInfinities)
      .catch((error) => error)
      .finally(release);
    if (signal.aborted) return;
    if (reply instanceof Mistake) onMistake(reply.message);
    else if (reply instanceof NoToken) onReply({ ...NO_SERVER, reason: "no_token" }, stopwatch());
    else if (reply instanceof Error || ageMs() > deadline_ms) onReply(NO_SERVER, stopwatch());
    else await contain(() => onReply(reply, ageMs), () => onMistake("This page could not show the reply."));
    await sleep(reply instanceof Mistake ? RETRY_MISTAKE_MS : everyMs - ageMs());
  }
}
