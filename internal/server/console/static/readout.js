// The latest reply, in words and figures.
import { find, setText, showFigures, showTable } from "./dom.js";
import { decimalsFor, duration, interval, number, someOf } from "./format.js";

/** @type {Record<string, string>} */
const REASONS = {
  unreachable: "Some sensors cannot be reached.",
  too_slow: "Some sensors cannot reply within the deadline.",
  no_quorum: "This server cannot reach a majority of the cluster.",
  overloaded: "The servers, or this token's budget, have no room.",
  no_server: "This page has lost its server, or had no reply in time. It keeps asking.",
};

/**
 * Shows that there is no current value.
 * @param {string} outcome
 * @param {string} meaning
 */
export function clearReadout(outcome, meaning) {
  showHeadline("", outcome, "No current value", meaning);
  showFigures("#facts", {});
  find("#blockers").hidden = find("#groups").hidden = true;
}

/** @param {Reply} reply */
export function showReadout(reply) {
  const width = reply.high - reply.low;
  const known = Number.isFinite(width);
  showHeadline(reply.status, outcomeOf(reply), known ? interval(reply, reply.unit) : "No current value", meaningOf(reply));
  showFigures("#facts", !known ? {} : {
    Width: number(width, Math.min(4, decimalsFor(width)), "ceil"),
    Sensors: number(reply.sensors),
    Probed: number(reply.probed),
    Unreachable: number(reply.unreachable),
    "Probe cost": number(reply.cost),
    ...(reply.out_of_range && { "Outside their limits": someOf(reply.out_of_range) }),
  });

  const blocked = reply.blocked_stations ?? [];
  find("#blockers").hidden = blocked.length === 0;
  showTable("#blockers table", ["Station", "Silent for", "Sensors"], blocked,
    ({ station, silent_ms, sensors }) => [`✕ ${station}`, duration(silent_ms), someOf(sensors)], () => true);

  const groups = reply.groups ?? [];
  find("#groups").hidden = groups.length === 0;
  showTable("#groups table", ["Group", "Result", "Interval", "Sensors"],
    groups.toSorted((a, b) => Number(isRefused(b)) - Number(isRefused(a))),
    (group) => [group.value, outcomeOf(group), interval(group, reply.unit), number(group.sensors)], isRefused);
}

/**
 * @param {string} status
 * @param {string} outcome
 * @param {string} bound
 * @param {string} meaning
 */
function showHeadline(status, outcome, bound, meaning) {
  find("#readout").className = `panel ${status}`;
  setText("#outcome", outcome);
  setText("#bound", bound);
  setText("#meaning", meaning);
}

/** @param {{status: string}} result */
function isRefused({ status }) {
  return status !== "answer";
}

/** @param {{status: string, verdict?: string}} result */
function outcomeOf(result) {
  return isRefused(result) ? "✕ REFUSED" : (result.verdict ?? "answer").toUpperCase();
}

/** @param {Reply} reply */
function meaningOf({ reason, reachable, groups, verdict, unit }) {
  if (reason) {
    const rest = reachable?.sensors ? ` The other ${number(reachable.sensors)} give ${interval(reachable, unit)}.` : "";
    return (REASONS[reason] ?? reason) + rest;
  }
  if (groups) return `Every one of the ${number(groups.length)} groups is inside this interval.`;
  return verdict ? "The true value is inside this interval, which settles the question." : "The true value is inside this interval.";
}
