// The chosen question's latest reply, in figures and tables.
import { find, showFigures, showNotice } from "./dom.js";
import { decimalsFor, duration, groupName, interval, MOST_NAMED, naturally, number, outcomeOf, someOf } from "./format.js";
import { showTable } from "./table.js";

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

  const blocked = reply?.blocked_stations ?? [];
  find("#blockers").hidden = blocked.length === 0;
  showNotice("#blockers-note", (reply?.blockers?.length ?? 0) >= MOST_NAMED ? `These are only the first ${MOST_NAMED} sensors. The repair list has the others.` : "");
  showTable("#blockers table", ["Station", "Silent for", "Sensors"], blocked,
    ({ station, silent_ms, sensors }) => [`✕ ${station}`, silent_ms > 0 ? duration(silent_ms) : "–", someOf(sensors)], () => true);

  const groups = reply?.groups ?? [];
  find("#groups").hidden = groups.length === 0;
  showTable("#groups table", ["Group", "Result", "Interval", "Sensors"], groups.toSorted((a, b) => naturally(a.value, b.value)),
    (group) => [groupName(group.value), outcomeOf(group), interval(group, reply?.unit ?? ""), number(group.sensors)], ({ status }) => status !== "answer");
}
