// Every sensor of the chosen question that cannot be tightened, and why. A refusal names only the first hundred.
import { find, setText } from "./dom.js";
import { naturally, number } from "./format.js";
import { call, getJSON } from "./http.js";
import { showTable } from "./table.js";

const HEADER = ["Station", "Sensor", "Trouble"];
// What a server keeps back from the deadline for each sensor that it explains.
const MS_TO_EXPLAIN = 0.005;
const LONGEST_DEADLINE_MS = 60_000;

/** @type {Record<string, string>} */
export const TROUBLES = {
  silent: "silent",
  too_slow: "too slow for this deadline",
  bad_reading: "bad reading",
  out_of_service: "out of service",
};

/** @type {string[][]} */
let rows = [];

/** @param {() => import("./card.js").Card | undefined} chosen */
export function enableRepairs(chosen) {
  find("#list-repairs").addEventListener("click", async () => {
    const card = chosen();
    if (!card) return;
    show([], "Asking.");
    const [found, note] = await troublesOf(card.question, card.reply?.sensors ?? 0).then(
      (list) => /** @type {const} */ ([list, `${number(list.length)} sensors in trouble at ${new Date().toLocaleTimeString()}.`]),
      (error) => /** @type {[string[][], string]} */ ([[], `✕ ${error.message}`]));
    if (card === chosen()) show(found, note);
  });
  find("#copy-repairs").addEventListener("click", async () => {
    const text = [HEADER, ...rows].map((row) => `${row.map(asCell).join("\t")}\n`).join("");
    setText("#repairs-note", await navigator.clipboard.writeText(text).then(() => `Copied ${number(rows.length)} rows.`, (error) => `✕ ${error.message}`));
  });
}

export function resetRepairs() {
  show([], "");
}

/**
 * @param {string[][]} found
 * @param {string} note
 */
function show(found, note) {
  rows = found;
  setText("#repairs-note", note);
  find("#copy-repairs").hidden = rows.length === 0;
  showTable("#repairs table", HEADER, rows, (row) => row, () => false);
}

/**
 * @param {Question} question
 * @param {number} sensors
 */
async function troublesOf(question, sensors) {
  const deadline_ms = Math.min(LONGEST_DEADLINE_MS, question.deadline_ms + Math.ceil(sensors * MS_TO_EXPLAIN));
  const body = JSON.stringify({ ...question, accuracy: question.accuracy || null, deadline_ms, explain: true, hurry: true, client: "console" });
  /** @type {Reply} */
  const { explain, out_of_range = [] } = await getJSON("v1/query", { method: "POST", body, signal: AbortSignal.timeout(2 * deadline_ms + 1000) });
  if (!explain) throw new Error("The server had no time to explain. Try again, or allow a longer deadline.");
  const troubled = explain.filter(({ why, sensor }) => why in TROUBLES || out_of_range.includes(sensor));
  const reasons = troubled.some(({ why }) => why === "out_of_service") ? await reasonsOutOfService() : new Map();
  return troubled
    .map(({ station, sensor, why }) => [station, sensor, [TROUBLES[why] ?? "outside its limits", reasons.get(sensor)].filter(Boolean).join(": ")])
    .sort((a, b) => naturally(a[0], b[0]) || naturally(a[1], b[1]));
}

/** @returns {Promise<Map<string, string>>} by sensor */
async function reasonsOutOfService() {
  const [header, ...sensors] = parseCSV(await (await call("v1/inventory", {})).text());
  const [id, reason] = [header.indexOf("id"), header.indexOf("out_of_service")];
  return new Map(sensors.filter((row) => row[reason]).map((row) => [row[id], row[reason]]));
}

/** @param {string} text as a server exports it */
function parseCSV(text) {
  /** @type {string[][]} */
  const table = [[]];
  for (const [, quoted, bare, end] of text.matchAll(/(?:"((?:[^"]|"")*)"|([^,\r\n]*))(,|\r?\n)/gy)) {
    table[table.length - 1].push(bare ?? quoted.replaceAll('""', '"'));
    if (end !== ",") table.push([]);
  }
  return table;
}

/**
 * Keeps a spreadsheet from taking text for a formula, or for several cells.
 * @param {string} text
 */
function asCell(text) {
  return text.replace(/\s/g, " ").replace(/^ *[=+\-@"]/, "'$&");
}
