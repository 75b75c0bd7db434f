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

/**
 * @param {number} count
 * @param {string} noun
 */
export function counted(count, noun) {
  return `${number(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** A reply names no more blockers than this, and no more sensors that are out of range. */
export const MOST_NAMED = 100;

/**
 * @param {string[]} names
 * @param {boolean} cut whether there may be others
 */
export function someOf(names, cut = false) {
  const rest = names.length > 5 ? ` and ${cut ? "at least " : ""}${names.length - 5} more` : "";
  return names.slice(0, 5).join(names.some((name) => name.includes(",")) ? "; " : ", ") + rest;
}

/** @param {string} value is empty for the sensors that lack the label */
export function groupName(value) {
  return value || "(none)";
}

/** @type {Record<string, string>} */
export const REASONS = {
  unreachable: "Some sensors are silent, read badly or outside their limits, or are out of service.",
  too_slow: "Some sensors are not known closely enough: they were too slow for the deadline, or a deadband or max_rate keeps them too wide.",
  no_quorum: "This server cannot reach a majority of the cluster, or has not caught up.",
  overloaded: "The servers, or this token's budget, have no room.",
  no_server: "This page has lost its server, or had no reply in time. It keeps asking.",
  no_token: "This page needs a token.",
};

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

/**
 * What the sensors that did not block say. It is worded so as not to pass for the result of them all.
 * @param {Reachable} reachable
 * @param {string} unit
 */
export function others(reachable, unit) {
  const { sensors, verdict } = reachable;
  const alone = verdict === "yes" || verdict === "no" ? ` (${verdict} for those alone)` : "";
  return `The other ${sensors === 1 ? "one gives" : `${number(sensors)} give`} ${interval(reachable, unit)}${alone}`;
}

// A reader would not expect a sample to be older than this.
const OLD_SAMPLE_MS = 2000;

/**
 * @param {Reply} reply
 * @param {number} ageMs
 */
export function ageOf({ instant_age_ms = 0, sample_age_ms = 0 }, ageMs) {
  const when = instant_age_ms ? `as of ${duration(instant_age_ms + ageMs)} ago` : `asked ${duration(ageMs)} ago`;
  return `${when}${sample_age_ms - instant_age_ms > OLD_SAMPLE_MS ? ` · oldest sample ${duration(sample_age_ms)} old` : ""}`;
}

/** The catalog puts this before the name of a label that is a number. A query leaves it out. */
export const NUMBER_PREFIX = "number:";

/** @param {string} name as the catalog has it */
export function labelName(name) {
  return name.startsWith(NUMBER_PREFIX) ? name.slice(NUMBER_PREFIX.length) : name;
}

/**
 * The time of day, with the date unless that is today's.
 * @param {number} unixMs
 */
export function clockTime(unixMs) {
  const time = new Date(unixMs);
  return time.toDateString() === new Date().toDateString() ? time.toLocaleTimeString() : time.toLocaleString();
}

/**
 * What a look at the record of replies has missed.
 * @param {Gaps} gaps
 * @param {number} fromMs
 */
export function gapsOf({ missing_servers, damaged, undercounted, stopped_at_ms, kept_from_ms = 0 }, fromMs) {
  return [
    missing_servers.length > 0 && `Those of server ${missing_servers.join(", ")} are missing until it returns.`,
    damaged && "Some records may be lost or damaged, as after a crash or a full disk.",
    undercounted && "There were too many names to count them all, so figures may be too low.",
    stopped_at_ms ? `There was time to look back only to ${clockTime(stopped_at_ms)}.` :
      kept_from_ms > fromMs && `Not every server's record reaches back before ${clockTime(kept_from_ms)}.`,
  ].filter(Boolean);
}
