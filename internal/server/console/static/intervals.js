// A question's sensors, each drawn as its interval. Drawing is bounded by pixels, not by sensors.
import { find, findAs, setText } from "./dom.js";
import { TROUBLES } from "./explain.js";
import { counted, interval, number, words } from "./format.js";
import { Plot } from "./plot.js";

const ZOOMED_SENSORS = 300;
/** A click within this share of the plot from an end is meant for that end. */
const EDGE = 0.03;

/** @type {Record<string, (sensor: Explanation) => number>} */
const ORDERS = { value: (s) => s.low + s.high, width: (s) => s.high - s.low };

const canvas = findAs("#intervals", HTMLCanvasElement);
const order = findAs("#order", HTMLSelectElement);
/** @type {Explained | undefined} */
let current;
/** @type {Explanation[]} */
let shown = [];
/** @type {number | undefined} the position of the first sensor shown, when zoomed in */
let zoom;
/** @type {number | undefined} the pointer's place across the plot, from 0 to 1 */
let pointer;
let area = { left: 0, right: 1 };

order.addEventListener("change", () => arrange());
find("#zoom-out").addEventListener("click", () => zoomTo(undefined));
find("#zoom-left").addEventListener("click", () => zoomTo((zoom ?? 0) - ZOOMED_SENSORS));
find("#zoom-right").addEventListener("click", () => zoomTo((zoom ?? 0) + ZOOMED_SENSORS));
canvas.addEventListener("pointerleave", () => point(undefined));
canvas.addEventListener("pointermove", pointAt);
canvas.addEventListener("click", (event) => {
  pointAt(event); // A finger has not moved there first.
  zoomIn();
});
canvas.addEventListener("keydown", ({ key }) => {
  const step = Math.max(1 / shown.length, 1 / ZOOMED_SENSORS);
  if (key === "ArrowRight") point((pointer ?? -step / 2) + step);
  if (key === "ArrowLeft") point((pointer ?? 1 + step / 2) - step);
  if (key === "Enter") zoomIn();
});

/** @param {MouseEvent} event */
function pointAt(event) {
  point((event.offsetX - area.left) / (area.right - area.left));
}

function zoomIn() {
  if (pointer === undefined || shown.length <= ZOOMED_SENSORS) return;
  const middle = pointer < EDGE || pointer > 1 - EDGE ? Math.round(pointer) : pointer;
  zoomTo(Math.round(middle * shown.length - ZOOMED_SENSORS / 2));
}

export function resetIntervals() {
  current = undefined;
  zoomTo(undefined);
}

/** @param {Explained | undefined} explained */
export function showIntervals(explained) {
  if (explained === current) return;
  current = explained;
  arrange();
}

/** @param {number | undefined} first */
function zoomTo(first) {
  zoom = first === undefined ? undefined : Math.max(0, Math.min(first, (current?.sensors.length ?? 0) - ZOOMED_SENSORS));
  find("#zoomed").hidden = first === undefined;
  arrange();
}

function arrange() {
  const all = current?.sensors ?? [];
  const key = ORDERS[order.value];
  shown = key ? all.toSorted((a, b) => key(a) - key(b)) : all;
  if (zoom !== undefined) shown = shown.slice(zoom, zoom + ZOOMED_SENSORS);
  const part = zoom === undefined ? "" : `${number(zoom + 1)} to ${number(zoom + shown.length)} of `;
  const counts = `${number(shown.filter((s) => s.probed).length)} probed, ${number(shown.filter(blocks).length)} blocking`;
  setText("#sensors-title", shown.length > 0 ? `${part}${counted(all.length, "sensor")}: ${counts}` : "Sensors");
  drawIntervals();
  point(pointer);
}

/** @param {Explanation} sensor */
function blocks(sensor) {
  return Boolean(current?.refused) && sensor.why in TROUBLES;
}

/** @param {number | undefined} place */
function point(place) {
  pointer = place !== undefined && place >= 0 && place < 1 ? place : undefined;
  const sensor = pointer === undefined ? undefined : shown[Math.floor(pointer * shown.length)];
  const about = sensor && `${sensor.sensor} at ${sensor.station}: ${interval(sensor, "")}, ${words(sensor.why)}.`;
  setText("#pointed", (about ?? "Point at a sensor, or use the arrow keys, to read it.") + (shown.length > ZOOMED_SENSORS ? " Click, or press Enter, to zoom in." : ""));
}

export function drawIntervals() {
  if (canvas.clientWidth === 0) return;
  const plot = new Plot(canvas);
  area = plot;
  if (shown.length === 0) return;
  // Blockers stand at physical limits, which would flatten the rest.
  const scaled = shown.every(blocks) ? shown : shown.filter((s) => !blocks(s));
  plot.valueAxis(
    scaled.reduce((least, s) => Math.min(least, s.low), Infinity),
    scaled.reduce((most, s) => Math.max(most, s.high), -Infinity));
  plot.text("probed", plot.left - 8, plot.bottom + 18, "right", plot.colours.muted);
  plot.text("blocking", plot.left - 8, plot.top - 18, "right", plot.colours.muted);

  const columns = Math.min(shown.length, Math.floor((plot.right - plot.left) / 3));
  const pitch = (plot.right - plot.left) / columns;
  const width = Math.min(24, columns < shown.length ? pitch : pitch * 0.75);
  for (let i = 0; i < columns; i++) {
    const sensors = shown.slice(Math.floor((i * shown.length) / columns), Math.floor(((i + 1) * shown.length) / columns));
    const middle = plot.left + (i + 0.5) * pitch;
    drawColumn(plot, sensors, Math.round(middle - width / 2), Math.round(middle + width / 2));
  }
}

/**
 * Where several sensors share a column, it is darker where more of their intervals lie.
 * @param {Plot} plot
 * @param {Explanation[]} sensors
 * @param {number} left
 * @param {number} right
 */
function drawColumn(plot, sensors, left, right) {
  const { band, alarm } = plot.colours;
  const changes = new Int32Array(Math.ceil(plot.bottom) + 3);
  for (const sensor of sensors.filter((s) => !blocks(s))) {
    changes[Math.round(plot.y(sensor.high)) - 1]++;
    changes[Math.round(plot.y(sensor.low)) + 1]--;
  }
  let [depth, since] = [0, 0];
  changes.forEach((change, y) => {
    if (change === 0) return;
    if (depth > 0) {
      plot.pen.globalAlpha = 0.2 + (0.8 * depth) / sensors.length;
      plot.box(left, since, right, y, plot.colours.sensor);
    }
    [depth, since] = [depth + change, y];
  });
  plot.pen.globalAlpha = 1;

  const probed = sensors.filter((s) => s.probed);
  for (const s of probed) plot.box(left, plot.y(s.high) - 2, right, plot.y(s.low) + 2, band);
  if (probed.length > 0) plot.text("▲", (left + right) / 2, plot.bottom + 18, "center", band);
  const blocking = sensors.filter(blocks);
  if (blocking.length === 0) return;
  const top = blocking.reduce((y, s) => Math.min(y, plot.y(s.high)), plot.bottom);
  const bottom = blocking.reduce((y, s) => Math.max(y, plot.y(s.low)), plot.top);
  for (let y = top; y <= bottom; y += 8) plot.box(left + 1, y, Math.max(left + 2, right - 1), Math.min(y + 5, bottom), alarm);
  plot.text("✕", (left + right) / 2, plot.top - 18, "center", alarm);
}
