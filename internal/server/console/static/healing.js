// The partitions of a divided site, and how the servers heal them.
import { find, make, showNotice } from "./dom.js";
import { clockTime, counted, duration, number } from "./format.js";
import { showTable } from "./table.js";

/** @param {Status | undefined} status undefined when the server did not reply */
export function showHealing(status) {
  const [partitions, healing] = [status?.field?.partitions ?? [], status?.healing];
  showNotice("#healing-brief", briefOf(partitions, healing));
  find("#partitions").hidden = partitions.length === 0 && !healing;
  find("#healing-notes").replaceChildren(...(healing ? notesOf(healing) : []).map((note) => make("p", note)));
  showTable("#partitions table", ["Partition", "Sensors", "Stations", "Servers", "Ready on"], partitions,
    ({ partition, sensors, stations, servers, ready }) => [
      `${partition}`, number(sensors), number(stations), servers.join(", "), ready.join(", ") || "✕ none: its sensors stand at their limits",
    ],
    ({ servers, ready }) => ready.length === 0 || ready.length < servers.length);
  const moves = healing ? [...healing.moves, ...healing.moving].reverse() : [];
  find("#moves").hidden = moves.length === 0;
  showTable("#moves table", ["Partition", "From", "To", "How", "Finished"], moves,
    ({ partition, from, to, rebuilt, at_ms }) => [
      `${partition}`, from.join(", "), to.join(", ") || "–", rebuilt ? "rebuilt from the field" : "copied", at_ms ? clockTime(at_ms) : "◐ not yet",
    ],
    ({ at_ms }) => !at_ms);
}

/**
 * What the header says on every view.
 * @param {Partition[]} partitions
 * @param {Healing | undefined} healing
 */
function briefOf(partitions, healing) {
  const lost = partitions.filter(({ ready }) => ready.length === 0).length;
  return [
    lost > 0 && `✕ ${counted(lost, "partition")} lost`,
    healing?.moving.length && `◐ ${counted(healing.moving.length, "partition")} moving`,
    healing?.hold && "△ Healing is held",
  ].filter(Boolean).join(" · ");
}

/** @param {Healing} healing */
function notesOf({ enabled, hold, absent }) {
  const notes = absent.map(({ server, partitions, returns_in_ms }) => {
    if (returns_in_ms > 0) return `Server ${server} is back. It gets its share of the partitions in ${duration(returns_in_ms)}, if it stays well.`;
    return `Server ${server} is absent. ${partitions > 0 ? `It has ${counted(partitions, "partition")} yet to move.` : "Its partitions have moved to the others."}`;
  });
  if (!enabled) return ["The site does not heal until it is raised to level 2.", ...notes];
  return hold ? [`△ Healing is held until ${clockTime(hold.until_ms)}, by ${hold.by}: ${hold.reason}`, ...notes] : notes;
}
