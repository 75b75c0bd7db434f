// Every sensor of the chosen question that cannot be tightened, and why. A refusal names only the first hundred.
import { find, setText } from "./dom.js";
import { explain, TROUBLES } from "./explain.js";
import { counted, MOST_NAMED, naturally } from "./format.js";
import { getJSON } from "./http.js";
import { askForReasons } from "./meters.js";
import { showTable, turnToStart } from "./table.js";
import { stopwatch } from "./watch.js";

const HEADER = ["Station", "Sensor", "Trouble"];
/** A card does not name every sensor in trouble, so some changes cannot be seen in it. */
const CURRENT_FOR_MS = 60_000;

/** @type {string[][]} */
let rows = [];
/** @type {{note: string, inventory: number | undefined, troubles: string, ageMs: () => number} | undefined} what was so when the rows were listed */
let listed;

/** @param {() => import("./card.js").Card | undefined} chosen */
export function enableRepairs(chosen) {
  find("#list-repairs").addEventListener("click", async () => {
    const card = chosen();
    if (!card) return;
    show([], "Asking.");
    try {
      const explained = await explain(card);
      const { found, cut } = await troublesOf(explained);
      if (card !== chosen()) return;
      const note = `${cut ? "At least " : ""}${counted(found.length, "sensor")} in trouble at ${new Date().toLocaleTimeString()}.`;
      show(found, note);
      listed = { note, inventory: explained.reply.inventory_version, troubles: troublesIn(card.reply), ageMs: stopwatch() };
    } catch (error) {
      if (card === chosen()) show([], `✕ ${/** @type {Error} */ (error).message}`);
    }
  });
  find("#copy-repairs").addEventListener("click", async () => {
    const text = [HEADER, ...rows].map((row) => `${row.map(asCell).join("\t")}\n`).join("");
    setText("#copy-note", await navigator.clipboard.writeText(text).then(() => `Copied ${counted(rows.length, "row")}.`, (error) => `✕ ${error.message}`));
  });
}

export function resetRepairs() {
  show([], "");
}

/**
 * Marks the list once the card shows that things have changed. Its rows stay, since somebody may be working through them.
 * @param {Reply | undefined} reply
 */
export function dateRepairs(reply) {
  if (!listed) return;
  const changed = reply?.sensors && ((reply.inventory_version ?? 0) > (listed.inventory ?? 0) || troublesIn(reply) !== listed.troubles);
  if (!changed && listed.ageMs() < CURRENT_FOR_MS) return;
  setText("#repairs-note", `✕ ${listed.note} That ${changed ? "is" : "may be"} out of date, so list again.`);
  find("#repairs").classList.add("outdated");
  listed = undefined;
}

/**
 * What a reply shows of its sensors' troubles. Those that are only slow differ from one reply to the next, and are left out.
 * @param {Reply | undefined} reply
 */
function troublesIn(reply) {
  const silent = reply?.blocked_stations?.filter(({ silent_ms }) => silent_ms > 0).map(({ station }) => station);
  return JSON.stringify([reply?.status, reply?.unreachable, reply?.unreachable && silent?.sort(), reply?.out_of_range?.toSorted()]);
}

/**
 * @param {string[][]} found
 * @param {string} note
 */
function show(found, note) {
  [rows, listed] = [found, undefined];
  setText("#repairs-note", note);
  setText("#copy-note", "");
  find("#repairs").classList.remove("outdated");
  find("#copy-repairs").hidden = rows.length === 0;
  turnToStart("#repairs table");
  showTable("#repairs table", HEADER, rows, (row) => row, () => false);
}

/** @param {Explained} explained */
async function troublesOf({ reply, sensors, cut }) {
  const outside = await outOfRange(reply);
  const troubled = sensors.filter(({ why, sensor }) => why in TROUBLES || outside.names.has(sensor));
  const reasons = troubled.some(({ why }) => why === "out_of_service") ? await askForReasons() : new Map();
  // A server gives a reading outside the limits as a bad one.
  const trouble = (/** @type {Explanation} */ { sensor, why }) =>
    (outside.names.has(sensor) && (why === "bad_reading" || !(why in TROUBLES)) ? "outside its limits" : TROUBLES[why]);
  const found = troubled
    .map((row) => [row.station, row.sensor, [trouble(row), reasons.get(row.sensor)].filter(Boolean).join(": ")])
    .sort((a, b) => naturally(a[0], b[0]) || naturally(a[1], b[1]));
  return { found, cut: cut || outside.cut };
}

/**
 * The status names more of them than a reply does.
 * @param {Reply} reply
 */
async function outOfRange({ out_of_range = [] }) {
  if (out_of_range.length < MOST_NAMED) return { names: new Set(out_of_range), cut: false };
  /** @type {Status} */
  const { field } = await getJSON("v1/status");
  const others = field?.out_of_range_sensors ?? [];
  return { names: new Set([...out_of_range, ...others]), cut: !field || others.length < field.out_of_range };
}

/**
 * Keeps a spreadsheet from taking text for a formula, or for several cells.
 * @param {string} text
 */
function asCell(text) {
  return text.replace(/\s/g, " ").replace(/^ *[=+\-@"]/, "'$&");
}
