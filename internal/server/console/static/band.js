// The question's interval over time.
import { findAs, setText } from "./dom.js";
import { placeOf } from "./figures.js";
import { number, words } from "./format.js";
import { Plot } from "./plot.js";
import { aggregateOf, decisionOf, groupingOf, isRanking } from "./syntax.js";

const canvas = findAs("#band", HTMLCanvasElement);

/**
 * @param {Step[]} steps
 * @param {string} query
 */
export function drawBand(steps, query) {
  if (canvas.clientWidth === 0) return;
  const plot = new Plot(canvas);
  setText("#band-title", `The last minute${isRanking(query) ? ` of ${placeOf(query).toLowerCase()}` : ""}${groupingOf(query) ? ", from the lowest group to the highest" : ""}`);
  drawSteps(plot, steps, [{ at: -Infinity, query }], performance.now());
  plot.timeAxis();
}

/**
 * @param {Plot} plot
 * @param {Step[]} steps
 * @param {Wording[]} wordings the question as it was from each time, oldest first
 * @param {number} now the time at the right edge, on the steps' clock
 */
export function drawSteps(plot, steps, wordings, now) {
  const x = (/** @type {number} */ time) => Math.round(plot.x(Math.max(0, now - time)));
  const limits = wordings.map(({ query }) => decisionOf(query)?.limit ?? NaN);
  const spells = spellsOf(steps);
  for (const { at, until, reason } of spells) plot.box(x(at), plot.top, x(until), plot.bottom, reason ? plot.colours.alarmFill : plot.colours.line);
  const bounds = [...boundsInScale(steps), ...limits.filter(Number.isFinite)];
  if (bounds.length > 0) plot.valueAxis(...extremes(bounds), aggregateOf(wordings[0].query) === "count" ? 1 : 0);

  const hatching = plot.hatching();
  // Many steps may share a pixel. Each gets a whole one, and refusals go on top, so that none is hidden.
  for (const step of [...steps.filter(({ reason }) => !reason), ...steps.filter(({ reason }) => reason)]) {
    const [left, right] = [Math.min(x(step.at), x(step.until) - 1), x(step.until)];
    plot.box(left, plot.y(step.high), right, plot.y(step.low), step.reason ? hatching : plot.colours.bandFill);
    // An end beyond the scale is left open.
    for (const end of [step.low, step.high].filter((value) => value >= plot.low && value <= plot.high)) {
      plot.box(left, plot.y(end) - 1, right, plot.y(end) + 1, step.reason ? plot.colours.alarm : plot.colours.band);
    }
  }
  let free = Infinity;
  for (const { at, reason } of spells.toReversed()) {
    const label = reason ? `✕ Refused: ${words(reason)}` : "△ Sensors left out";
    const width = plot.pen.measureText(label).width;
    const left = Math.min(x(at), plot.right - width);
    if (left + width > free) continue;
    plot.text(label, left, plot.top - 13, "left", reason ? plot.colours.alarm : plot.colours.muted);
    free = left - 8;
  }
  wordings.forEach(({ at }, i) => {
    const [left, right] = [wordings.length > 1 ? x(at) : plot.left, i + 1 < wordings.length ? x(wordings[i + 1].at) : plot.right];
    if (Number.isFinite(limits[i])) plot.dashedLevel(limits[i], `limit ${number(limits[i], 6)}`, left, right);
    if (i > 0) plot.box(left - 1, plot.top, left + 1, plot.bottom, plot.colours.text);
  });
}

/**
 * A refusal at physical limits would flatten the answers into a line, so far-off ends do not set the scale.
 * @param {Step[]} steps
 */
function boundsInScale(steps) {
  const ends = (/** @type {Step[]} */ some) => some.flatMap((step) => [step.low, step.high]).filter(Number.isFinite);
  const answered = ends(steps.filter((step) => !step.reason));
  const [low, high] = extremes(answered);
  const reach = answered.length > 0 ? 3 * (high - low) : Infinity;
  return ends(steps).filter((end) => reach === Infinity || (end >= low - reach && end <= high + reach));
}

/**
 * @param {number[]} values may be too many to pass as arguments
 * @returns {[number, number]}
 */
function extremes(values) {
  return [values.reduce((a, b) => Math.min(a, b), Infinity), values.reduce((a, b) => Math.max(a, b), -Infinity)];
}

/**
 * Joins neighbouring refusals that have one reason, and neighbouring answers that leave sensors out.
 * @param {Step[]} steps
 */
function spellsOf(steps) {
  /** @type {Step[]} */
  const spells = [];
  for (const step of steps.filter(({ reason, partial }) => reason || partial)) {
    const last = spells.at(-1);
    if (last && last.reason === step.reason && last.until === step.at) last.until = step.until;
    else spells.push({ ...step });
  }
  return spells;
}
