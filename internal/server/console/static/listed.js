// The sensors behind the chosen question. That is a query of its own, so that a long list changes no card's result.
import { add } from "./board.js";
import { takeConnection } from "./connections.js";
import { contain } from "./contain.js";
import { find, findAs, setText, showNotice } from "./dom.js";
import { groupName, interval, labelName, naturally, number, REASONS } from "./format.js";
import { getJSON, sleep } from "./http.js";
import { accuracyFor } from "./question.js";
import { aggregateOf, isRanking, rankingFor } from "./syntax.js";
import { showTable, turnToStart } from "./table.js";
import { unitOfCounted } from "./units.js";
import { stopwatch } from "./watch.js";

const EVERY_MS = 2000;
const IDLE_MS = 200;
const LEAST_DEADLINE_MS = 1000;
const MOST_LABELS = 8;

/** @typedef {{reply: Reply, labels: string[], query: string, unit: string, overdue: () => boolean}} List */

const filter = findAs("#listed-filter", HTMLInputElement);
let labels = ["station"];
/** @type {List | undefined} */
let current;
/** The question that ranks the chosen count's sensors, if there is one. */
let ranking = "";

filter.addEventListener("input", () => show(current));
find("#rank").addEventListener("click", () => showNotice("#mistake", add({ query: ranking, accuracy: accuracyFor(ranking), deadline_ms: 2000, title: "" })));

/** @param {Catalog} catalog */
export function useCatalog({ quantities = [] }) {
  const names = quantities.flatMap((quantity) => quantity.labels ?? []).map(({ name }) => labelName(name));
  labels = [...new Set(["station", ...names])].filter((name) => name !== "id").slice(0, MOST_LABELS);
}

/** @param {Question | undefined} question */
export function resetListed(question) {
  find("#listed").hidden = !["count", "min", "max", "topk", "bottomk"].includes(aggregateOf(question?.query ?? ""));
  ranking = rankingFor(question?.query ?? "");
  find("#rank").hidden = ranking === "";
  filter.value = "";
  turnToStart("#listed table");
  show(undefined);
}

export function dateListed() {
  if (current?.overdue()) show(undefined);
}

/** @param {() => import("./card.js").Card | undefined} chosen */
export async function pollListed(chosen) {
  for (; ; await sleep(IDLE_MS)) {
    const card = chosen();
    if (!card?.reply?.sensors || find("#listed").clientWidth === 0) {
      show(undefined);
      continue;
    }
    const ageMs = stopwatch();
    const found = await list(card.question).catch(() => undefined);
    if (card === chosen()) await contain(() => show(found?.overdue() ? undefined : found), () => show(undefined));
    while (card === chosen() && card.reply?.sensors && ageMs() < EVERY_MS) await sleep(IDLE_MS);
  }
}

/** @param {Question} question */
async function list({ query, accuracy, deadline_ms }) {
  const request = { query, accuracy: accuracy || null, deadline_ms: Math.max(deadline_ms, LEAST_DEADLINE_MS), list: true, show: labels, hurry: true, client: "console" };
  const release = await takeConnection(request.deadline_ms);
  const [ageMs, timeoutMs] = [stopwatch(), request.deadline_ms + 1000];
  /** @type {Reply} */
  const reply = await getJSON("v1/query", { method: "POST", body: JSON.stringify(request), signal: AbortSignal.timeout(timeoutMs) }).finally(release);
  return { reply, labels: request.show, query, unit: aggregateOf(query) === "count" ? unitOfCounted(query) : reply.unit, overdue: () => ageMs() > EVERY_MS + timeoutMs };
}

/** @param {List | undefined} found */
function show(found) {
  current = found;
  const sensors = found ? sensorsOf(found.reply) : [];
  const certain = new Set(found?.reply.certain);
  const grouped = Boolean(found?.reply.groups);
  const names = found?.labels.filter((name) => sensors.some((sensor) => sensor.labels?.[name])) ?? [];
  const wanted = filter.value.trim().toLowerCase();
  const texts = (/** @type {Listed} */ sensor) => [...(grouped ? [groupName(sensor.group ?? "")] : []), ...names.map((name) => sensor.labels?.[name] ?? "")];
  setText("#listed-note", found ? noteOf(found.reply, sensors.length, found.query) : "No current list.");
  showTable("#listed table", ["Sensor", "Value", "One of them", ...(grouped ? ["Group"] : []), ...names],
    [...sensors, ...(wanted && found ? unlisted(found.reply, sensors) : [])].filter((sensor) => [sensor.id, ...texts(sensor)].some((text) => text.toLowerCase().includes(wanted))),
    (sensor) => [sensor.id, Number.isNaN(sensor.low) ? "Not listed" : interval(sensor, found?.unit ?? ""), certain.has(sensor.id) ? "surely" : "perhaps", ...texts(sensor)], () => false);
}

/**
 * A reply names all its sensors, but gives the values and labels of only the first.
 * @param {Reply} reply
 * @param {Listed[]} listed
 * @returns {Listed[]}
 */
function unlisted({ certain = [], possible = [] }, listed) {
  const ids = new Set(listed.map(({ id }) => id));
  return [...certain, ...possible].filter((id) => !ids.has(id)).map((id) => ({ id, low: NaN, high: NaN }));
}

/**
 * They keep the server's order, with the best first. Only a ranking has a list in each group.
 * @param {Reply} reply
 */
function sensorsOf({ listed, groups = [] }) {
  return listed ?? groups.toSorted((a, b) => naturally(a.value, b.value)).flatMap((group) => group.listed?.map((sensor) => ({ ...sensor, group: group.value })) ?? []);
}

/**
 * @param {Reply} reply
 * @param {number} listed
 * @param {string} query
 */
function noteOf({ reason, certain = [], possible = [] }, listed, query) {
  if (reason && listed === 0) return `✕ No list. ${REASONS[reason] ?? reason}`;
  return [
    `${number(certain.length)} surely, and ${number(possible.length)} more perhaps.`,
    aggregateOf(query) === "count" && listed > 1 && "This is no ranking: a count needs only to know which side each sensor is on, so one with a wide interval may be the worst.",
    !isRanking(query) && listed < certain.length + possible.length && `Only the first ${number(listed)} are listed. Find knows the others only by their ids.`,
    reason && "✕ This is from a refusal. Each interval is true, but the order may not be.",
  ].filter(Boolean).join(" ");
}
