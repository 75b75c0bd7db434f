// What the page needs to know of a question's text. Only the server parses it whole.

const QUOTED = /"(?:\\.|[^"\\])*"/g;

/**
 * Blanks what is in quotes, and keeps every place.
 * @param {string} query
 */
function bare(query) {
  return query.replace(QUOTED, (text) => "_".repeat(text.length));
}

/** @param {string} query */
export function aggregateOf(query) {
  return /^\s*(\w*)/.exec(query)?.[1].toLowerCase() ?? "";
}

/** @param {string} query */
export function isRanking(query) {
  return ["topk", "bottomk"].includes(aggregateOf(query));
}

/**
 * The labels after "by", or nothing.
 * @param {string} query
 */
export function groupingOf(query) {
  return /\bby\s*\(([^)]*)\)/i.exec(bare(query))?.[1].trim() ?? "";
}

/**
 * A decision has a comparison after its last parenthesis. Its limit is NaN unless it is a plain number.
 * @param {string} query
 */
export function decisionOf(query) {
  const found = /\)\s*([<>])=?([^)]*)$/.exec(bare(query));
  return found && { subject: query.slice(0, found.index + 1), below: found[1] === "<", limit: found[2].trim() ? Number(found[2]) : NaN };
}

/**
 * What a question measures, whatever its limit and its spacing.
 * @param {string} query
 */
export function subjectOf(query) {
  return (decisionOf(query)?.subject ?? query).replace(new RegExp(`(${QUOTED.source})|\\s+`, "g"), "$1");
}

/**
 * The ranking of the sensors that are furthest past a count's threshold, or nothing if it has no plain one.
 * @param {string} query
 */
export function rankingFor(query) {
  const found = /^(\s*count\s*\()([^<>()]*)([<>])=?\s*[-+.\de]+\s*\)/i.exec(bare(query));
  return found ? `${found[3] === "<" ? "bottomk" : "topk"}(20, ${query.slice(found[1].length, found[1].length + found[2].length).trim()})` : "";
}
