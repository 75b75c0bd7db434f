// The chosen question's latest reply, in figures and tables.
import { SILENT_MS } from "./blame.js";
import { find, findAs, showFigures, showNotice } from "./dom.js";
import { decimalsFor, duration, groupName, interval, MOST_NAMED, naturally, number, others, outcomeOf, someOf } from "./format.js";
import { showTable, turnToStart } from "./table.js";

/** @type {Record<string, (group: Group) => number>} */
const ORDERS = {
  name: () => 0,
  highest: ({ high }) => -high,
  lowest: ({ low }) => low,
  result: ({ status, verdict }) => (verdict === "yes" ? 0 : status === "answer" ? 2 : 1),
};

const order = findAs("#group-order", HTMLSelectElement);
const filter = findAs("#group-filter", HTMLInputElement);
/** @type {Reply | undefined} */
let latest;

for (const control of [order, filter]) {
  control.addEventListener("input", () => {
    turnToStart("#groups table");
    showGroups();
  });
}

/** @param {Reply | undefined} reply */
export function showDetails(reply) {
  const width = reply ? reply.high - reply.low : NaN;
  showFigures("#facts", !reply || !Number.isFinite(width) ? {} : {
    Width: number(width, Math.min(4, decimalsFor(width)), "ceil"),
    Sensors: number(reply.sensors),
    Probed: number(reply.probed),
    Unreachable: number(reply.unreachable),
    "Probe cost": number(reply.cost),
    ...(reply.out_of_range && { "Outside their limits": someOf(reply.out_of_range, reply.out_of_range.length >= MOST_NAMED) }),
  });

  const blocked = (reply?.blocked_stations ?? []).filter(({ sensors, silent_ms }) => sensors.length > 0 || silent_ms >= SILENT_MS).sort((a, b) => b.silent_ms - a.silent_ms);
  find("#blockers").hidden = blocked.length === 0;
  showNotice("#blockers-note", (reply?.blockers?.length ?? 0) >= MOST_NAMED ? `These are only the first ${MOST_NAMED} sensors. The repair list has the others.` : "");
  showTable("#blockers table", ["Station", "Silent for", "Sensors"], blocked,
    ({ station, silent_ms, sensors }) => [`✕ ${station}`, silent_ms > 0 ? duration(silent_ms) : "–", someOf(sensors) || `Not among the first ${MOST_NAMED}`], () => true);

  latest = reply;
  showGroups();
}

function showGroups() {
  const { groups = [], unit = "" } = latest ?? {};
  // A filter that is being typed in must not vanish with one missed reply.
  find("#groups").hidden = groups.length === 0 && document.activeElement !== filter;
  const wanted = filter.value.trim().toLowerCase();
  const rows = groups.filter(({ value }) => groupName(value).toLowerCase().includes(wanted))
    .sort((a, b) => ORDERS[order.value](a) - ORDERS[order.value](b) || naturally(a.value, b.value));
  const troubled = groups.some(({ reachable, unreachable }) => reachable || unreachable);
  showTable("#groups table", ["Group", "Result", "Interval", "Sensors", ...(troubled ? ["Unreachable", "Without the blockers"] : [])], rows,
    (group) => [groupName(group.value), outcomeOf(group), interval(group, unit), number(group.sensors),
      ...(troubled ? [number(group.unreachable ?? 0), group.reachable ? others(group.reachable, unit) : "–"] : [])],
    ({ status }) => status !== "answer");
}

export function resetDetails() {
  filter.value = "";
  turnToStart("#groups table", "#blockers table");
}
