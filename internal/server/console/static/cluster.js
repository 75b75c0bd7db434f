// Servers, stations, and field cost against streaming.
import { find, findAs, setText, showFigures } from "./dom.js";
import { counted, duration, number, someOf } from "./format.js";
import { showHealing } from "./healing.js";
import { Plot, WINDOW_MS } from "./plot.js";
import { showTable } from "./table.js";

/** Rates are taken over this many polls, because probes come in bursts. */
const SMOOTHING = 5;

const canvas = findAs("#cost", HTMLCanvasElement);
/** @type {{at: number, field: Field}[]} the latest totals, since they last started again */
let readings = [];
/** @type {{at: number, cost: number}[]} NaN where nothing is known */
let costs = [];
let streaming = 0;

/** @param {Status | undefined} status undefined when the server did not reply */
export function showCluster(status) {
  showConnection(status);
  showCost(status);
  showStations(status?.field);
  showHealing(status);
  showTable("#servers table", ["Server", "Peer address", "Role", "State", "Entries behind"], status?.servers ?? [],
    ({ server, address, role, reachable, lag, disk_fault, centre }) => [
      server === status?.server ? `${server} (this page)` : `${server}`, centre ? `${address} in ${centre}` : address, role,
      disk_fault ? "✕ cannot write" : reachable ? "up" : "✕ unreachable", reachable ? number(lag) : "–",
    ],
    ({ reachable, disk_fault }) => !reachable || Boolean(disk_fault));
}

/** @param {Status | undefined} status */
function showConnection(status) {
  const servers = status?.servers ?? [];
  const up = servers.filter(({ reachable }) => reachable).length;
  const well = Boolean(status?.ready) && up === servers.length;
  let text = "No connection to this page's server";
  if (status?.ready) text = `${up} of ${servers.length} servers up · ${counted(status.sensors, "sensor")}`;
  else if (status) text = `Server ${status.server} does not hear a majority, or has not caught up`;
  setText("#connection", well ? text : `✕ ${text}`);
  find("#connection").classList.toggle("alarm", !well);
}

/** @param {Status | undefined} status */
function showCost(status) {
  const at = performance.now();
  const field = status?.field;
  readings = field && continues(field) ? readings.slice(-SMOOTHING) : [];
  const first = readings[0];
  if (field) {
    readings.push({ at, field });
    streaming = field.streaming_cost_per_s;
  }
  /** @param {"sensor_cost" | "station_cost" | "probes" | "pushes" | "vouches" | "bytes"} total */
  const rate = (total) => (field && first ? ((field[total] - first.field[total]) * 1000) / (at - first.at) : NaN);
  const figure = (/** @type {number} */ value, decimals = 0, unit = "") => (Number.isFinite(value) ? number(value, decimals) + unit : "–");
  const cost = rate("sensor_cost") + rate("station_cost");
  showFigures("#totals", {
    "Field cost per second": figure(cost),
    "Streaming would cost": figure(field ? streaming : NaN),
    "Share of streaming": figure((100 * cost) / streaming, 2, "%"),
    "Field bytes per second": figure(rate("bytes")),
    "A plain stream would carry": figure(field?.stream_bytes_per_s ?? NaN),
    "Probes per second": figure(rate("probes")),
    "Pushes per second": figure(rate("pushes")),
    "Vouches per second": figure(rate("vouches")),
  });
  costs = [...costs.filter((point) => at - point.at < WINDOW_MS), { at, cost }];
}

/**
 * The totals start again with the server, and some time after a new inventory, which only their fall shows.
 * @param {Field} field
 */
function continues(field) {
  const last = readings.at(-1);
  return last !== undefined && field.sensor_cost >= last.field.sensor_cost && field.station_cost >= last.field.station_cost;
}

/** @param {Field | undefined} field */
function showStations(field) {
  const listed = field?.unreachable_sensors?.length ?? 0;
  setText("#stations-summary", !field ? "Nothing is known until this server is ready." :
    `${number(field.stations_synced)} of ${number(field.stations)} are heard. Unreachable sensors: ${number(field.unreachable)}.` +
    (listed < field.unreachable ? ` Only the first ${number(listed)} are listed.` : "") +
    (field.out_of_range ? ` Outside their limits: ${number(field.out_of_range)}.` : ""));
  /** @type {Map<string, {ids: string[], silentMs: number}>} */
  const stations = new Map();
  for (const { sensor, station, silent_ms } of field?.unreachable_sensors ?? []) {
    const { ids, silentMs } = stations.get(station) ?? { ids: [], silentMs: 0 };
    stations.set(station, { ids: [...ids, sensor], silentMs: Math.max(silentMs, silent_ms) });
  }
  showTable("#stations table", ["Station", "Silent for", "Unreachable sensors"], [...stations],
    ([station, { ids, silentMs }]) => [`✕ ${station}`, duration(silentMs), someOf(ids)], () => true);
}

export function drawCost() {
  if (canvas.clientWidth === 0) return;
  const plot = new Plot(canvas);
  const level = (/** @type {number} */ cost) => Math.log10(Math.max(1, cost));
  plot.high = Math.floor(level(Math.max(streaming, ...costs.map(({ cost }) => cost || 0)))) + 1;
  for (let power = 0; power <= plot.high; power++) plot.gridLine(power, (10 ** power).toLocaleString("en", { notation: "compact" }));
  plot.timeAxis();
  if (streaming > 0) plot.dashedLevel(level(streaming), `streaming ${number(streaming)}`);
  const now = performance.now();
  const line = new Path2D();
  costs.forEach(({ at, cost }, i) => {
    const joined = i > 0 && !Number.isNaN(costs[i - 1].cost);
    if (!Number.isNaN(cost)) line[joined ? "lineTo" : "moveTo"](plot.x(now - at), plot.y(level(cost)));
  });
  plot.pen.strokeStyle = plot.colours.band;
  plot.pen.lineWidth = 2;
  plot.pen.stroke(line);
}
