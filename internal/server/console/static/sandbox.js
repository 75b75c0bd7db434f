// Faults on demand. Only the servers of `bracket up` have these endpoints.
import { find, findAs, setText } from "./dom.js";
import { call, getJSON } from "./http.js";

const FAULT_MS = "10000";

const station = findAs("#station", HTMLInputElement);
const victim = findAs("#victim", HTMLSelectElement);
/** @type {Status | undefined} */
let cluster;

/** @param {Status} status */
export function showSandbox(status) {
  cluster = status;
  find("#sandbox").hidden = !status.sandbox;
  const numbers = (status.servers ?? []).map(({ server }) => new Option(`${server}`));
  if (victim.length !== numbers.length) victim.replaceChildren(...numbers.toReversed());
}

/** @param {() => Question | undefined} watched */
export function enableSandbox(watched) {
  onClick("#cut", async () => {
    const name = station.value.trim() || (await stationOf(watched()));
    await fault("cut", { station: name });
    return `Cut ${name}. Its sensors widen, and are never dropped.`;
  });
  onClick("#kill", async () => {
    const server = victim.value;
    await fault("kill", { server });
    const own = server === `${cluster?.server}` ? " It serves this page, which will reconnect." : "";
    return `Killed server ${server}. The others carry on.${own}`;
  });
}

/**
 * @param {string} selector
 * @param {() => Promise<string>} action
 */
function onClick(selector, action) {
  find(selector).addEventListener("click", async () => {
    setText("#sandbox-note", await action().catch((error) => `✕ ${error.message}`));
  });
}

/**
 * @param {string} kind
 * @param {Record<string, string>} target
 */
function fault(kind, target) {
  return call(`sandbox/${kind}?${new URLSearchParams({ ...target, for_ms: FAULT_MS })}`, { method: "POST" });
}

/** @param {Question | undefined} question */
async function stationOf(question) {
  if (!question) throw new Error("Name a station, or watch a question first.");
  const body = JSON.stringify({ query: question.query, accuracy: question.accuracy || null, deadline_ms: 2000, explain: true });
  /** @type {Reply} */
  const { explain = [] } = await getJSON("v1/query", { method: "POST", body });
  if (explain.length === 0) throw new Error("The server named no station. Try again.");
  return explain[Math.floor(Math.random() * explain.length)].station;
}
