// Who cost what, and which sensors blocked, by the servers' records of their replies.
import { findAs, setText } from "./dom.js";
import { counted, gapsOf, number } from "./format.js";
import { getJSON, serverNow } from "./http.js";
import { showTable } from "./table.js";
import { stopwatch } from "./watch.js";

const SINCE_MS = 3_600_000;
/** Every server reads its disk for these, so they are asked for seldom, and only while they are seen. */
const EVERY_MS = 10_000;
const UNREAD = "The record of replies could not be read.";

let askedAt = -Infinity;
let shownAgeMs = () => 0;

const costSpan = findAs("#cost-span", HTMLSelectElement);
costSpan.addEventListener("change", () => {
  askedAt = -Infinity;
  show(undefined, undefined, "Asking.");
});

/** @param {Status | undefined} status undefined when the server did not reply */
export async function showRankings(status) {
  if (!status || shownAgeMs() > 3 * EVERY_MS) show(undefined, undefined, status ? "Asking." : UNREAD);
  if (!status) askedAt = -Infinity;
  if (!status || document.hidden || document.body.dataset.view !== "cluster" || performance.now() - askedAt < EVERY_MS) return;
  askedAt = performance.now();
  const [ageMs, span] = [stopwatch(), costSpan.value];
  const get = (/** @type {string} */ path) => getJSON(path, { signal: AbortSignal.timeout(EVERY_MS) }).catch(() => undefined);
  /** @type {[Costs | undefined, Refusals | undefined]} */
  const [costs, refusals] = await Promise.all([get(`v1/costs?since=${span}ms`), get(`v1/refusals?since=${SINCE_MS}ms`)]);
  if (span !== costSpan.value) return;
  show(costs, refusals, !costs || !refusals ? UNREAD :
    [`${number(costs.all.replies)} ${costs.all.replies === 1 ? "reply" : "replies"} in the last ${costSpan.selectedOptions[0].text}, and ${counted(refusals.refusals, "refusal")} in the last hour.`,
      ...new Set([costs, refusals].flatMap((gaps) => gapsOf(gaps, serverNow() - SINCE_MS)))].join(" "));
  shownAgeMs = ageMs;
}

/**
 * @param {Costs | undefined} costs
 * @param {Refusals | undefined} refusals
 * @param {string} note
 */
function show(costs, refusals, note) {
  const seconds = Math.max(1, ((costs?.until_ms ?? 0) - (costs?.from_ms ?? 0)) / 1000);
  const cells = (/** @type {Cost} */ { name, replies, probe_cost, shared_cost }) =>
    [name, ...[probe_cost + shared_cost, probe_cost, shared_cost].map((cost) => number(cost / seconds, 1)), number(replies)];
  const figures = ["Cost per second", "Probes", "Pushes and vouches", "Replies"];
  showTable("#dear-questions table", ["Question", ...figures], costs?.questions ?? [], cells, () => false);
  showTable("#dear-clients table", ["Client", ...figures], costs?.clients ?? [], cells, () => false);
  showBlockers("#blocking-stations table", "Station", refusals?.stations);
  showBlockers("#blocking-sensors table", "Sensor", refusals?.sensors);
  setText("#rankings-note", note);
}

/**
 * Those that fail together never block alone, so the order is by all their refusals.
 * @param {string} selector
 * @param {string} kind
 * @param {Blocker[]} blockers
 */
function showBlockers(selector, kind, blockers = []) {
  showTable(selector, [kind, "Blocked in all", "Blocked alone"], blockers.toSorted((a, b) => b.refusals - a.refusals),
    ({ name, alone = 0, refusals }) => [name, number(refusals), number(alone)], () => false);
}
