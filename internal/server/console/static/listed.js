// The sensors behind the chosen question. That is a query of its own, so that a long list changes no card's result.
import { takeConnection } from "./connections.js";
import { find, findAs, setText } from "./dom.js";
import { groupName, interval, labelName, naturally, number, REASONS } from "./format.js";
import { getJSON, sleep } from "./http.js";
import { showTable, turnToStart } from "./table.js";
import { stopwatch } from "./watch.js";

const EVERY_MS = 2000;
const IDLE_MS = 200;
const LEAST_DEADLINE_MS = 1000;
const MOST_LABELS = 8;

/** @typedef {{reply: Reply, labels: string[], ranked: boolean, unit: string, overdue: () => boolean}} List */

const filter = findAs("#listed-filter", HTMLInputElement);
let labels = ["station"];
/** @type {Map<string, string>} by quantity */
let units = new Map();
/** @type {List | undefined} */
let current;

filter.addEventListener("input", () => show(current));

/** @param {Catalog} catalog */
export function useCatalog({ quantities = [] }) {
  units = new Map(quantities.flatMap(({ name, unit }) => [[name, unit], [JSON.stringify(name), unit]]));
  const names = quantities.flatMap((quantity) => quantity.labels ?? []).map(({ name }) => labelName(name));
  labels = [...new Set(["station", ...names])].filter((name) => name !== "id").slice(0, MOST_LABELS);
}

/** @param {Question | undefined} question */
export function resetListed(question) {
  find("#listed").hidden = !/^\s*(count|min|max|topk|bottomk)\b/i.test(question?.query ?? "");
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
    if (card === chosen()) show(found?.overdue() ? undefined : found);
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
  return { reply, labels: request.show, ranked: /^\s*(top|bottom)k/i.test(query), unit: unitOf(query, reply), overdue: () => ageMs() > EVERY_MS + timeoutMs };
}

/**
 * A count's own unit is not that of its sensors. Theirs is the quantity's, unless the query scales it.
 * @param {string} query
 * @param {Reply} reply
 */
function unitOf(query, reply) {
  if (!/^\s*count\b/i.test(query)) return reply.unit;
  const [, quantity = "", next] = /\(\s*("(?:\\.|[^"\\])*"|[^\s{<>=!*/]+)\s*(?:\{(?:"(?:\\.|[^"\\])*"|[^"}])*\})?\s*(.)/.exec(query) ?? [];
  return next === "*" || next === "/" ? "" : units.get(quantity) ?? "";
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
  setText("#listed-note", found ? noteOf(found.reply, sensors.length, found.ranked) : "No current list.");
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
 * @param {boolean} ranked
 */
function noteOf({ reason, certain = [], possible = [] }, listed, ranked) {
  if (reason && listed === 0) return `✕ No list. ${REASONS[reason] ?? reason}`;
  return [
    `${number(certain.length)} surely, and ${number(possible.length)} more perhaps.`,
    !ranked && listed < certain.length + possible.length && `Only the first ${number(listed)} are listed. Find knows the others only by their ids.`,
    reason && "✕ This is from a refusal. Each interval is true, but the order may not be.",
  ].filter(Boolean).join(" ");
}
