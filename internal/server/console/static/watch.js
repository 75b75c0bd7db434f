import { call, Mistake, sleep } from "./http.js";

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
function stopwatch() {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

// Without TLS a browser has six connections to a server, and one is left for the status. A request that queued in the
// browser would spend its deadline there, unknown to the server.
let freeConnections = location.protocol === "http:" ? 5 : Infinity;
/** @type {((value?: unknown) => void)[]} */
const waiting = [];

async function takeConnection() {
  if (--freeConnections < 0) await new Promise((resolve) => waiting.push(resolve));
}

function releaseConnection() {
  freeConnections++;
  waiting.shift()?.();
}

// A mistake may end with the next inventory, and nobody reloads a wall.
const RETRY_MISTAKE_MS = 5000;

/**
 * Asks over and over until the signal ends it. Each round is a request of its own,
 * so a reply's age is known whatever a proxy or a frozen tab does. One that is older than the deadline is a no_server refusal.
 * @param {Question} question
 * @param {{everyMs: number, explain: boolean, signal: AbortSignal}} options
 * @param {(reply: Reply, ageMs: () => number) => void} onReply
 * @param {(message: string) => void} onMistake
 */
export async function watch({ query, accuracy, deadline_ms }, { everyMs, explain, signal }, onReply, onMistake) {
  const body = JSON.stringify({ query, ...(accuracy && { accuracy }), deadline_ms, explain, hurry: true, client: "console" });
  while (!signal.aborted) {
    await takeConnection();
    const ageMs = stopwatch();
    /** @type {Reply | Mistake} */
    const reply = await call("v1/query", { method: "POST", body, signal: AbortSignal.any([signal, AbortSignal.timeout(deadline_ms)]) })
      .then((response) => response.json())
      .then(withInfinities)
      .catch((error) => (error instanceof Mistake ? error : NO_SERVER))
      .finally(releaseConnection);
    if (signal.aborted) return;
    if (reply instanceof Mistake) onMistake(reply.message);
    else if (reply === NO_SERVER || ageMs() > deadline_ms) onReply(NO_SERVER, stopwatch());
    else onReply(reply, ageMs);
    await sleep(reply instanceof Mistake ? RETRY_MISTAKE_MS : everyMs - ageMs());
  }
}
