// Everything shown goes through textContent, so text from users and inventories stays text.

/**
 * @template {HTMLElement} T
 * @param {string} selector
 * @param {new () => T} kind
 * @returns {T}
 */
export function findAs(selector, kind) {
  const element = document.querySelector(selector);
  if (!(element instanceof kind)) throw new Error(`the page has no ${kind.name} ${selector}`);
  return element;
}

/** @param {string} selector */
export function find(selector) {
  return findAs(selector, HTMLElement);
}

/**
 * @param {string} tag
 * @param {...(string | Node)} children
 */
export function make(tag, ...children) {
  const element = document.createElement(tag);
  element.append(...children);
  return element;
}

/**
 * Leaves unchanged text alone, or a screen reader would repeat it.
 * @param {string} selector
 * @param {string} text
 */
export function setText(selector, text) {
  const element = find(selector);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} selector
 * @param {Record<string, string>} figures
 */
export function showFigures(selector, figures) {
  const items = Object.entries(figures).map(([name, value]) => make("div", make("dt", name), make("dd", value)));
  find(selector).replaceChildren(...items);
}

const MAX_ROWS = 200;

/**
 * @template Row
 * @param {string} selector
 * @param {string[]} header
 * @param {Row[]} rows
 * @param {(row: Row) => string[]} cells
 * @param {(row: Row) => boolean} isAlarm
 */
export function showTable(selector, header, rows, cells, isAlarm) {
  const lines = rows.slice(0, MAX_ROWS).map((row) => {
    const line = make("tr", ...cells(row).map((cell) => make("td", cell)));
    line.classList.toggle("alarm", isAlarm(row));
    return line;
  });
  if (rows.length > MAX_ROWS) lines.push(make("tr", make("td", `and ${rows.length - MAX_ROWS} more`)));
  if (rows.length > 0) lines.unshift(make("tr", ...header.map((name) => make("th", name))));
  find(selector).replaceChildren(...lines);
}
