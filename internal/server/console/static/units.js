// A count's own unit is not that of its sensors. Theirs is the quantity's, unless the query scales it.

/** @type {Map<string, string>} by quantity */
let units = new Map();

/** @param {Catalog} catalog */
export function useUnits({ quantities = [] }) {
  units = new Map(quantities.flatMap(({ name, unit }) => [[name, unit], [JSON.stringify(name), unit]]));
}

/** @param {string} query a count */
export function unitOfCounted(query) {
  const [, quantity = "", next] = /\(\s*("(?:\\.|[^"\\])*"|[^\s{<>=!*/]+)\s*(?:\{(?:"(?:\\.|[^"\\])*"|[^"}])*\})?\s*(.)/.exec(query) ?? [];
  return next === "*" || next === "/" ? "" : units.get(quantity) ?? "";
}
