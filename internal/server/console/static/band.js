// The question's interval over the last minute.
import { findAs } from "./dom.js";
import { number, words } from "./format.js";
import { Plot, WINDOW_MS } from "./plot.js";

/** @typedef {{at: number, until: number, low: number, high: number, reason?: string}} Step */

const canvas = findAs("#band", HTMLCanvasElement);
/** @type {Step[]} */
let steps = [];
/** A decision's limit, or NaN. */
let limit = NaN;

/** @param {string} query */
export function resetBand(query) {
  steps = [];
  limit = Number(/\)\s*[<>]=?\s*([-+.\de]+)\s*$/i.exec(query)?.[1]);
}

/**
 * @param {Reply} reply
 * @param {number} lastsMs how long it may be drawn if no other follows
 */
export function addToBand({ low, high, reason }, lastsMs) {
  const now = performance.now();
  const last = steps.at(-1);
  if (last) last.until = Math.min(last.until, now);
  steps = steps.filter((step) => now - step.until < WINDOW_MS);
  steps.push({ at: now, until: now + lastsMs, low, high, reason });
}

export function drawBand() {
  if (canvas.clientWidth === 0) return;
  const plot = new Plot(canvas);
  const now = performance.now();
  const x = (/** @type {number} */ time) => Math.round(plot.x(Math.max(0, now - time)));
  const spells = refusalSpells();
  for (const { at, until } of spells) plot.box(x(at), plot.top, x(until), plot.bottom, plot.colours.alarmFill);
  const bounds = boundsInScale();
  if (bounds.length > 0) plot.valueAxis(Math.min(...bounds), Math.max(...bounds));
  plot.timeAxis();

  const hatching = plot.hatching();
  for (const step of steps) {
    const [left, right] = [x(step.at), x(step.until)];
    plot.box(left, plot.y(step.high), right, plot.y(step.low), step.reason ? hatching : plot.colours.bandFill);
    // An end beyond the scale is left open.
    for (const end of [step.low, step.high].filter((value) => value >= plot.low && value <= plot.high)) {
      plot.box(left, plot.y(end) - 1, right, plot.y(end) + 1, step.reason ? plot.colours.alarm : plot.colours.band);
    }
  }
  let free = Infinity;
  for (const { at, reason } of spells.toReversed()) {
    const label = `✕ Refused: ${words(reason)}`;
    const width = plot.pen.measureText(label).width;
    const left = Math.min(x(at), plot.right - width);
    if (left + width > free) continue;
    plot.text(label, left, plot.top - 13, "left", plot.colours.alarm);
    free = left - 8;
  }
  if (!Number.isNaN(limit)) plot.dashedLevel(limit, `limit ${number(limit, 6)}`);
}

/** A refusal at physical limits would flatten the answers into a line, so far-off ends do not set the scale. */
function boundsInScale() {
  const ends = (/** @type {Step[]} */ some) => some.flatMap((step) => [step.low, step.high]).filter(Number.isFinite);
  const answered = ends(steps.filter((step) => !step.reason));
  const [low, high] = [Math.min(...answered), Math.max(...answered)];
  const reach = answered.length > 0 ? 3 * (high - low) : Infinity;
  const near = ends(steps).filter((end) => reach === Infinity || (end >= low - reach && end <= high + reach));
  return Number.isNaN(limit) ? near : [...near, limit];
}

/** Joins neighbouring refusals that have one reason. */
function refusalSpells() {
  /** @type {Step[]} */
  const spells = [];
  for (const step of steps.filter(({ reason }) => reason)) {
    const last = spells.at(-1);
    if (last && last.reason === step.reason && last.until === step.at) last.until = step.until;
    else spells.push({ ...step });
  }
  return spells;
}
