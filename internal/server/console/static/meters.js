// The sensors that are out of service, and taking one out or putting it back.
import { change, ChangeDialog, confirmation, report } from "./change.js";
import { action, find, findAs, setText } from "./dom.js";
import { counted, naturally, number } from "./format.js";
import { getJSON } from "./http.js";
import { isOperator } from "./rights.js";
import { showTable, turnToStart } from "./table.js";

const MOST_FOUND = 100;
/** A search reads the whole inventory, so it waits for a pause in the typing. */
const TYPING_MS = 250;

const search = findAs("#meter-search", HTMLInputElement);
const takeOutForm = new ChangeDialog("#take-out");
/** @type {SensorList | undefined} */
let out;
/** @type {Map<string, string>} */
let reasons = new Map();
/** @type {Record<string, number>} the version of the inventory that each table shows */
const shownVersions = {};
/** The inventory and the caller for which the tables were asked, or nothing if they must be asked again. */
let askedFor = "";
let searching = new AbortController();

search.addEventListener("input", () => {
  searching.abort();
  const { signal } = (searching = new AbortController());
  turnToStart("#find-meter table");
  setTimeout(() => signal.aborted || showFound(signal), TYPING_MS);
});

/**
 * @param {Record<string, string>} values
 * @param {AbortSignal[]} signals
 * @returns {Promise<SensorList | undefined>}
 */
function sensors(values, ...signals) {
  return getJSON(`v1/sensors?${new URLSearchParams(values)}`, { signal: AbortSignal.any([...signals, AbortSignal.timeout(10_000)]) }).catch(() => undefined);
}

/** @returns {Map<string, string>} by sensor, for as many as the server lists */
export function reasonsOutOfService() {
  return reasons;
}

/** The same, as they are now. */
export async function askForReasons() {
  await renew();
  return reasonsOutOfService();
}

/**
 * @param {Status | undefined} status undefined when the server did not reply
 * @param {Caller | undefined} caller
 */
export async function followMeters(status, caller) {
  const count = status?.ready ? status.out_of_service : 0;
  setText("#out-count", `△ ${number(count)} out of service`);
  find("#out-count").hidden = count === 0;
  const wanted = status?.ready ? JSON.stringify([status.inventory_version, caller]) : "lost";
  if (wanted === askedFor) return;
  askedFor = wanted;
  await (status?.ready ? renew() : forget());
}

function forget() {
  searching.abort();
  showOut(undefined);
  showSensors("#find-meter table", undefined);
}

/** Lists are ordered by when they were asked for, since a rollback lowers the inventory's version. */
let [listsAsked, listShown] = [0, 0];

async function renew() {
  const list = ++listsAsked;
  searching.abort();
  searching = new AbortController();
  const [found] = await Promise.all([sensors({ out_of_service: "true" }), showFound(searching.signal)]);
  if (askedFor === "lost" || list < listShown) return;
  listShown = list;
  if (!found) askedFor = "";
  showOut(found);
}

/** @param {SensorList | undefined} found */
function showOut(found) {
  out = found && { ...found, sensors: found.sensors.toSorted((a, b) => naturally(a.id, b.id)) };
  reasons = new Map(out?.sensors.map(({ id, out_of_service = "" }) => [id, out_of_service]));
  setText("#out-note", !out ? "✕ They are not known until this page's server gives them." : out.matched === 0 ? "Every sensor is in service." :
    `${counted(out.matched, "sensor")}${cutNote(out)}. Each counts at its physical limits, unless a question leaves it out.`);
  showSensors("#out-of-service table", out);
}

/** @param {AbortSignal} signal */
async function showFound(signal) {
  const text = search.value.trim();
  const found = text && isOperator() ? await sensors({ find: text, limit: `${MOST_FOUND}` }, signal) : undefined;
  if (signal.aborted) return;
  setText("#found-note", found ? `Found ${counted(found.matched, "sensor")}${cutNote(found)}.` : text && "✕ This page's server did not finish the search.");
  showSensors("#find-meter table", found);
}

/** @param {SensorList} list */
function cutNote({ matched, sensors }) {
  return sensors.length < matched ? `, of which the first ${number(sensors.length)} are listed` : "";
}

/**
 * @param {string} selector
 * @param {SensorList | undefined} list
 */
function showSensors(selector, list) {
  if (list) shownVersions[selector] = list.inventory_version;
  showTable(selector, ["Sensor", "Station", "Quantity", "Out of service because", ...(isOperator() ? [""] : [])], list?.sensors ?? [],
    (sensor) => [sensor.id, sensor.station, sensor.quantity, sensor.out_of_service ?? "–", ...(isOperator() ? [offer(sensor, selector)] : [])], () => false);
}

/**
 * A button outlasts the list that it was made from, so it looks the version up when it is pressed.
 * @param {FoundSensor} sensor
 * @param {string} table
 */
function offer({ id, out_of_service, may_change }, table) {
  if (!may_change) return "Outside your scope";
  return action(out_of_service ? "Put back" : "Take out", id, () => (out_of_service ? putBack : takeOut)({ id, version: shownVersions[table] }));
}

/** @typedef {{id: string, version: number}} Seen a sensor, and the version of the inventory in which it was shown */

/** @param {Seen} seen */
function takeOut(seen) {
  const note = "It will count at its physical limits, so questions about it may be refused unless they leave it out.";
  takeOutForm.open({ title: `Take ${seen.id} out of service`, note, action: "Take out" }, () => mark(seen, takeOutForm.field("reason").value.trim()));
}

/** @param {Seen} seen */
function putBack(seen) {
  confirmation.open({ title: `Put ${seen.id} back in service?`, note: "Its readings will count again.", action: "Put back" }, () => mark(seen, ""));
}

/**
 * @param {Seen} seen
 * @param {string} reason is empty to put it back
 */
async function mark({ id, version }, reason) {
  const path = `v1/out-of-service/${encodeURIComponent(id)}?seen_version=${version}`;
  const changed = [".", "..", "/"].includes(id) // No path can end in these.
    ? change("POST", `v1/inventory/set?if_version=${version}`, { where: `{id="${id}"}`, set: { out_of_service: reason } })
    : reason ? change("PUT", path, { reason }) : change("DELETE", path);
  report(reason ? `Took ${id} out of service` : `Put ${id} back in service`, await changed);
  renew();
}
