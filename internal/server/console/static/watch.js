import { call, Mistake, sleep } from "./http.js";

/** @type {Reply} */
const NO_SERVER = {
  status: "refusal", reason: "no_server", low: -Infinity, high: Infinity,
  unit: "", sensors: 0, unreachable: 0, probed: 0, cost: 0,
};

/** Returns a function that tells the time since. It errs high: one clock stops in a suspend, and the other can be set back. */
function stopwatch() {
  const [steady, wall] = [performance.now(), Date.now()];
  return () => Math.max(performance.now() - steady, Date.now() - wall);
}

/**
 * Asks over and over until the signal ends it, and rejects only with a Mistake. Each round is a request of its own,
 * so a reply's age is known whatever a proxy or a frozen tab does. One that is older than the deadline is a no_server refusal.
 * @param {Question} question
 * @param {{everyMs: number, explain: boolean, signal: AbortSignal}} options
 * @param {(reply: Reply, ageMs: () => number) => void} onReply
 */
export async function watch({ query, accuracy, deadline_ms }, { everyMs, explain, signal }, onReply) {
  const body = JSON.stringify({ query, ...(accuracy && { accuracy }), deadline_ms, explain, hurry: true, client: "console" });
  while (!signal.aborted) {
    const ageMs = stopwatch();
    let reply = NO_SERVER;
    try {
      const response = await call("v1/query", { method: "POST", body, signal: AbortSignal.any([signal, AbortSignal.timeout(deadline_ms)]) });
      reply = await response.json();
    } catch (error) {
      if (error instanceof Mistake && !signal.aborted) throw error;
    }
    if (signal.aborted) return;
    if (reply === NO_SERVER || ageMs() > deadline_ms) onReply(NO_SERVER, stopwatch());
    else onReply(reply, ageMs);
    await sleep(everyMs - ageMs());
  }
}
