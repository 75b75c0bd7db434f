// Tables that show a page at a time, and stay on their page as their rows are renewed.
import { button, find, make } from "./dom.js";
import { number } from "./format.js";

const PAGE_ROWS = 20;

class Pager {
  page = 0;
  draw = () => {};
  place = make("span");
  element = make("p", button("Previous", () => this.turn(-1)), this.place, button("Next", () => this.turn(1)));

  /** @param {number} pages */
  turn(pages) {
    this.page += pages;
    this.draw();
  }
}

/** @type {Map<string, Pager>} */
const pagers = new Map();

/**
 * @template Row
 * @param {string} selector
 * @param {string[]} header
 * @param {Row[]} rows
 * @param {(row: Row) => (string | Node)[]} cells
 * @param {(row: Row) => boolean} isAlarm
 */
export function showTable(selector, header, rows, cells, isAlarm) {
  const pager = pagers.get(selector) ?? addPager(selector);
  pager.draw = () => {
    if (rows.length > 0) pager.page = Math.max(0, Math.min(pager.page, Math.ceil(rows.length / PAGE_ROWS) - 1));
    const first = pager.page * PAGE_ROWS;
    const lines = rows.slice(first, first + PAGE_ROWS).map((row) => {
      const line = make("tr", ...cells(row).map((cell) => make("td", cell)));
      [...line.children].forEach((cell, i) => cell.setAttribute("data-name", header[i])); // A phone shows some tables' rows as lists.
      line.classList.toggle("alarm", isAlarm(row));
      return line;
    });
    pager.place.textContent = `${number(first + 1)} to ${number(first + lines.length)} of ${number(rows.length)}`;
    pager.element.hidden = rows.length <= PAGE_ROWS;
    const [table, focused] = [find(selector), document.activeElement];
    renew(table, rows.length > 0 ? [make("tr", ...header.map((name) => make("th", name))), ...lines] : []);
    if (focused && !focused.isConnected) [...table.querySelectorAll("a"), ...table.querySelectorAll("button")].find((same) => same.isEqualNode(focused))?.focus({ preventScroll: true });
  };
  pager.draw();
}

/**
 * Leaves unchanged cells in place, so that a link in one keeps its focus, and a click on it is not lost.
 * @param {Element} table
 * @param {Element[]} lines
 */
function renew(table, lines) {
  const before = [...table.children];
  if (before.length !== lines.length || before[0]?.children.length !== lines[0]?.children.length) return table.replaceChildren(...lines);
  lines.forEach((line, i) => {
    before[i].className = line.className;
    [...line.children].forEach((cell, j) => cell.isEqualNode(before[i].children[j]) || before[i].children[j].replaceWith(cell));
  });
}

/** @param {string} selector */
function addPager(selector) {
  const pager = new Pager();
  pager.element.className = "pager";
  find(selector).after(pager.element);
  pagers.set(selector, pager);
  return pager;
}

/** @param {...string} selectors of tables that are about to show something else */
export function turnToStart(...selectors) {
  for (const selector of selectors) (pagers.get(selector) ?? addPager(selector)).page = 0;
}
