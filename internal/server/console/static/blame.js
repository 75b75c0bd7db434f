// Says in a sentence or two which sensors are in a refusal's way, and why.
import { counted, duration, MOST_NAMED, someOf } from "./format.js";
import { reasonsOutOfService } from "./meters.js";

/** More sensors than this are in the way because of their station, and are only counted. */
const FEW = 3;
/** A station that has been silent for less than this is only slow. */
export const SILENT_MS = 2000;

/**
 * A reading beyond a sensor's limits comes first, since it may be the very thing that an alarm is there for.
 * @param {Pick<Reply, "reason" | "blockers" | "blocked_stations" | "out_of_range">} reply
 * @param {boolean} brief leaves out why a sensor is out of service, which may be long
 * @returns {string[]}
 */
export function causesOf({ reason, blockers = [], blocked_stations = [], out_of_range = [] }, brief = false) {
  const [reasons, cut] = [reasonsOutOfService(), blockers.length >= MOST_NAMED];
  const outside = out_of_range.filter((id) => cut || blockers.includes(id));
  const out = blockers.filter((id) => reasons.has(id) && !outside.includes(id));
  const stations = blocked_stations.map((station) => ({ ...station, left: station.sensors.filter((id) => !outside.includes(id) && !reasons.has(id)) }))
    .filter(({ sensors, left }) => left.length > 0 || sensors.length === 0);
  const silent = stations.filter(({ silent_ms }) => silent_ms >= SILENT_MS);
  const others = stations.filter(({ silent_ms }) => silent_ms < SILENT_MS);
  const named = (/** @type {typeof stations} */ some) => {
    const ids = some.flatMap(({ left }) => left);
    const which = cut ? "sensors" : ids.length > FEW ? counted(ids.length, "sensor") : ids.join(", ");
    return `${which} at ${someOf(some.map(({ station }) => station), cut)}`;
  };
  return [
    outside.length > 0 && `${someOf(outside, out_of_range.length >= MOST_NAMED)} ${outside.length > 1 ? "read outside their" : "reads outside its"} limits`,
    silent.length > 0 && `Silent for ${silent.length > 1 ? "up to " : ""}${duration(Math.max(...silent.map(({ silent_ms }) => silent_ms)))}: ${named(silent)}`,
    out.length > 0 && `Out of service: ${someOf(out.map((id) => (brief ? id : `${id} (${reasons.get(id)})`)), cut)}`,
    others.length > 0 && `${reason === "too_slow" ? "Not known closely enough" : "Reading badly, or too slow"}: ${named(others)}`,
  ].filter((cause) => cause !== false);
}
