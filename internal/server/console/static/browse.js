// The quantities and labels that can be asked about. Picking one starts a question.
import { button, find, make } from "./dom.js";
import { counted, labelName, naturally, number, NUMBER_PREFIX } from "./format.js";
import { draft, questionAbout, quoted } from "./question.js";

/** The lists that are open, which a new inventory must not close. */
const opened = new Set();

/** @param {Catalog} catalog */
export function showCatalog({ quantities = [] }) {
  find("#catalog").replaceChildren(...quantities.map(({ name, unit, sensors, min, max, labels = [] }) => {
    const about = make("span", `${counted(sensors, "sensor")}, from ${number(min, 6)} to ${number(max, 6)} ${unit}`);
    const section = make("section", make("h2", button(name, () => draft(questionAbout(name))), about), formsOf(name, labels),
      ...labels.map((label) => valuesOf(name, { ...label, name: labelName(label.name) })));
    [about.className, section.className] = ["muted", "panel"];
    return section;
  }));
}

/**
 * @param {string} quantity
 * @param {Label[]} labels
 */
function formsOf(quantity, labels) {
  const of = quoted(quantity);
  const numbers = labels.filter(({ name }) => name.startsWith(NUMBER_PREFIX)).map(({ name }) => labelName(name));
  // A sensor that lacks the number would make the question a mistake.
  const own = numbers.flatMap((name) => [`count(${of}{${name}!=""} > ${name})`, `topk(10, ${of}{${name}!=""} / ${name})`]);
  return make("p", ...[`topk(10, ${of})`, `bottomk(10, ${of})`, `quantile(0.95, ${of})`, ...own].map((text) => button(text, () => draft(text))));
}

/**
 * @param {string} quantity
 * @param {Label} label
 */
function valuesOf(quantity, { name, distinct, values }) {
  const shown = values.length < distinct ? `, the first ${number(values.length)} shown` : "";
  const list = make("details", make("summary", `${name}: ${counted(distinct, "value")}${shown}`));
  list.addEventListener("toggle", () => list.append(
    button(`by (${name})`, () => draft(`${questionAbout(quantity)} by (${name})`)),
    ...values.toSorted(naturally).map((value) => button(value, () => draft(questionAbout(quantity, name, value)))),
  ), { once: true });
  const key = JSON.stringify([quantity, name]);
  list.toggleAttribute("open", opened.has(key));
  list.addEventListener("toggle", () => (list.hasAttribute("open") ? opened.add(key) : opened.delete(key)));
  return list;
}
