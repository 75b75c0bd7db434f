// Who cost what, and which sensors blocked, by the servers' records of their replies.
import { setText } from "./dom.js";
import { number } from "./format.js";
import { getJSON } from "./http.js";
import { showTable } from "./table.js";

const SINCE = "1h";
/** Every server reads its disk for these, so they are asked for seldom, and only while they are seen. */
const EVERY_MS = 10_000;

let askedAt = -Infinity;

export async function showRankings() {
  if (document.hidden || document.body.dataset.view !== "cluster" || performance.now() - askedAt < EVERY_MS) return;
  askedAt = performance.now();
  const get = (/** @type {string} */ name) => getJSON(`v1/${name}?since=${SINCE}`, { signal: AbortSignal.timeout(EVERY_MS) }).catch(() => undefined);
  /** @type {[Costs | undefined, Refusals | undefined]} */
  const [costs, refusals] = await Promise.all([get("costs"), get("refusals")]);

  const seconds = Math.max(1, ((costs?.until_ms ?? 0) - (costs?.from_ms ?? 0)) / 1000);
  const cells = (/** @type {Cost} */ { name, replies, probe_cost, shared_cost }) =>
    [name, ...[probe_cost + shared_cost, probe_cost, shared_cost].map((cost) => number(cost / seconds, 1)), number(replies)];
  const figures = ["Cost per second", "Probes", "Pushes and vouches", "Replies"];
  showTable("#dear-questions table", ["Question", ...figures], costs?.questions ?? [], cells, () => false);
  showTable("#dear-clients table", ["Client", ...figures], costs?.clients ?? [], cells, () => false);
  showTable("#blocking-sensors table", ["Sensor", "Blocked alone", "Blocked in all"], refusals?.sensors ?? [],
    ({ name, alone, refusals }) => [name, number(alone ?? 0), number(refusals)], () => false);

  const missing = costs?.missing_servers.join(", ");
  setText("#rankings-note", !costs || !refusals ? "The record of replies could not be read." :
    `${number(costs.all.replies)} replies and ${number(refusals.refusals)} refusals in the last hour.` +
    (missing ? ` Those of server ${missing} are missing until it returns.` : ""));
}
