import { decimalsFor, number } from "./format.js";

export const WINDOW_MS = 60_000;

/** A cleared canvas at the screen's resolution, with a plotting area and axes. */
export class Plot {
  /** @param {HTMLCanvasElement} canvas */
  constructor(canvas, windowMs = WINDOW_MS) {
    this.windowMs = windowMs;
    const style = getComputedStyle(canvas);
    const colour = (/** @type {string} */ name) => style.getPropertyValue(`--${name}`);
    this.colours = {
      line: colour("line"), text: colour("text"), muted: colour("muted"), band: colour("band"),
      bandFill: colour("band-fill"), sensor: colour("sensor"), alarm: colour("alarm"), alarmFill: colour("alarm-fill"),
    };
    this.left = 64;
    this.top = 26;
    this.right = canvas.clientWidth - 4;
    this.bottom = canvas.clientHeight - 28;
    this.low = 0;
    this.high = 1;
    canvas.width = canvas.clientWidth * devicePixelRatio;
    canvas.height = canvas.clientHeight * devicePixelRatio;
    this.pen = /** @type {CanvasRenderingContext2D} */ (canvas.getContext("2d"));
    this.pen.scale(devicePixelRatio, devicePixelRatio);
    this.pen.font = `12px ${style.fontFamily}`;
    this.pen.textBaseline = "middle";
  }

  /**
   * Sets a scale that holds [low, high] with a margin, and draws its grid.
   * @param {number} low
   * @param {number} high
   * @param {number} leastStep is 1 for a count
   */
  valueAxis(low, high, leastStep = 0) {
    // A steady value gets a scale of its own size, and not one of its rounding.
    const span = high - low > Math.abs(high) * 1e-6 ? high - low : Math.abs(high) / 10 || 1;
    const magnitude = 10 ** Math.floor(Math.log10(span / 4));
    const step = Math.max(leastStep, magnitude * ([1, 2, 5].find((factor) => factor * magnitude >= span / 5) ?? 10));
    const first = Math.floor((low - span / 20) / step);
    const last = Math.ceil((high + span / 20) / step);
    this.low = first * step;
    this.high = last * step;
    for (let i = first; i <= last; i++) this.gridLine(i * step, number(i * step, decimalsFor(step)));
  }

  /**
   * @param {number} value
   * @param {string} label
   */
  gridLine(value, label) {
    this.box(this.left, Math.round(this.y(value)), this.right, Math.round(this.y(value)) + 1, this.colours.line);
    this.text(label, this.left - 8, this.y(value), "right", this.colours.muted);
  }

  timeAxis() {
    for (let age = 0; age <= WINDOW_MS; age += 10_000) {
      const [label, align] = age ? [`${age / 1000} s ago`, /** @type {const} */ ("center")] : ["now", /** @type {const} */ ("right")];
      if (this.right > 500 || age % 20_000 === 0) this.text(label, this.x(age), this.bottom + 16, align, this.colours.muted);
    }
  }

  /** @param {number} untilMs the Unix time at the right edge */
  clockAxis(untilMs) {
    const labels = this.right > 700 ? 6 : 2;
    const stepMs = 60_000 * ([2, 5, 10, 30, 60, 120].find((minutes) => minutes * 60_000 * labels >= this.windowMs) ?? 360);
    for (let age = untilMs % stepMs; age <= this.windowMs; age += stepMs) {
      const label = new Date(untilMs - age).toLocaleTimeString([], { timeStyle: "short" });
      this.text(label, this.x(age), this.bottom + 16, this.x(age) > this.right - 30 ? "right" : "center", this.colours.muted);
    }
  }

  /** @param {number} age in milliseconds */
  x(age) {
    return this.right - Math.min(1, age / this.windowMs) * (this.right - this.left);
  }

  /** @param {number} value held to the edge of the scale if beyond it */
  y(value) {
    const share = Math.min(1, Math.max(0, (value - this.low) / (this.high - this.low)));
    return this.bottom - share * (this.bottom - this.top);
  }

  /**
   * @param {number} left
   * @param {number} top
   * @param {number} right
   * @param {number} bottom
   * @param {string | CanvasPattern} fill
   */
  box(left, top, right, bottom, fill) {
    this.pen.fillStyle = fill;
    this.pen.fillRect(left, top, right - left, Math.max(1, bottom - top));
  }

  /**
   * @param {string} text
   * @param {number} x
   * @param {number} y
   * @param {CanvasTextAlign} align
   * @param {string} colour
   */
  text(text, x, y, align, colour) {
    this.pen.fillStyle = colour;
    this.pen.textAlign = align;
    this.pen.fillText(text, x, y);
  }

  /**
   * @param {number} value
   * @param {string} label
   */
  dashedLevel(value, label, left = this.left, right = this.right) {
    const y = Math.round(this.y(value));
    for (let x = left; x < right; x += 10) this.box(x, y - 1, Math.min(x + 6, right), y + 1, this.colours.muted);
    const width = this.pen.measureText(label).width;
    if (right === this.right || left + 4 + width < right) this.text(label, Math.min(left + 4, this.right - width), y - 9, "left", this.colours.text);
  }

  /** The stripes that mean a refusal, whatever colours a viewer can tell apart. */
  hatching() {
    const tile = new OffscreenCanvas(8, 8);
    const pen = /** @type {OffscreenCanvasRenderingContext2D} */ (tile.getContext("2d"));
    pen.strokeStyle = this.colours.alarm;
    pen.stroke(new Path2D("M-1 9L9 -1M-1 1L1 -1M7 9L9 7"));
    return /** @type {CanvasPattern} */ (this.pen.createPattern(tile, "repeat"));
  }
}
