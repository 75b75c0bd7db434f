/**
 * @param {number} value
 * @param {number} decimals
 * @param {"floor" | "ceil" | "halfExpand"} roundingMode
 */
export function number(value, decimals = 0, roundingMode = "halfExpand") {
  return value.toLocaleString("en", { maximumFractionDigits: decimals, roundingMode, signDisplay: "negative" });
}

/**
 * How many decimals show three digits of a width.
 * @param {number} width
 */
export function decimalsFor(width) {
  return Math.min(20, Math.max(0, 2 - Math.floor(Math.log10(width))));
}

/**
 * Rounds outward, so that what is shown still holds the truth.
 * @param {{low: number, high: number}} bound
 * @param {string} unit
 */
export function interval({ low, high }, unit) {
  if (low === high) return `${number(low, 20)} ${unit}`.trim();
  const decimals = decimalsFor(Math.max(high - low, Math.abs(high) * 1e-5));
  return `${number(low, decimals, "floor")} to ${number(high, decimals, "ceil")} ${unit}`.trim();
}

/** @param {number} ms */
export function duration(ms) {
  if (ms < 120_000) return `${number(ms / 1000, 1)} s`;
  return ms < 7_200_000 ? `${number(ms / 60_000)} min` : `${number(ms / 3_600_000)} h`;
}

/**
 * Turns a code such as too_slow into words.
 * @param {string} code
 */
export function words(code = "") {
  return code.replaceAll("_", " ");
}

/** @param {string[]} ids */
export function someOf(ids) {
  return ids.slice(0, 5).join(", ") + (ids.length > 5 ? ` and ${ids.length - 5} more` : "");
}

/** Orders text as people do, with 9 before 10. */
export const naturally = new Intl.Collator("en", { numeric: true }).compare;

/**
 * Each outcome has a shape of its own, as well as a word.
 * @param {{status: string, verdict?: string}} result
 */
export function outcomeOf({ status, verdict }) {
  if (status !== "answer") return "✕ REFUSED";
  return verdict === "yes" ? "● YES" : verdict === "no" ? "○ NO" : "ANSWER";
}
