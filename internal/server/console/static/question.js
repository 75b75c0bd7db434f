// The form in which an operator types or picks a question.
import { button, find, findAs } from "./dom.js";

const MAX_EXAMPLES = 6;

const query = findAs("#query", HTMLInputElement);
const accuracy = findAs("#accuracy", HTMLInputElement);
const deadline = findAs("#deadline", HTMLSelectElement);
const form = findAs("#question", HTMLFormElement);

/** @param {(question: Question) => string} ask returns why it would not, or nothing */
export function onQuestion(ask) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const objection = ask({ query: query.value.trim(), accuracy: accuracy.value.trim(), deadline_ms: Number(deadline.value) });
    find("#mistake").textContent = objection;
    find("#mistake").hidden = objection === "";
    if (!objection) query.value = accuracy.value = ""; // Only a card's own text may stand by its answer.
  });
}

/**
 * Puts a question in the form, for the operator to finish.
 * @param {string} text
 */
export function draft(text) {
  [query.value, accuracy.value] = [text, accuracy.value || "5%"];
  query.focus();
}

/**
 * @param {string} quantity
 * @param {string} [label]
 * @param {string} [value]
 */
export function questionAbout(quantity, label, value) {
  const aggregate = quantity === "load" ? "sum" : quantity === "voltage" ? "min" : "max";
  return `${aggregate}(${label ? selector(quantity, label, value ?? "") : quantity})`;
}

/**
 * @param {string} quantity
 * @param {string} label
 * @param {string} value
 */
function selector(quantity, label, value) {
  return `${quantity}{${label}=${JSON.stringify(value)}}`;
}

/**
 * Offers questions that fit this inventory.
 * @param {Catalog} catalog
 * @param {boolean} start whether to ask the first. At a real site nothing is asked unbidden, since asking costs.
 */
export function offerQuestions({ quantities = [] }, start) {
  const choices = quantities.flatMap(({ name, labels = [] }) =>
    labels.flatMap((label) => label.values.map((value) => /** @type {const} */ ([name, label.name, value]))));
  find("#suggestions").replaceChildren(...choices.map((choice) => new Option(questionAbout(...choice))));

  const known = new Set([...quantities.map(({ name }) => name), ...choices.map((choice) => selector(...choice))]);
  const feeder = ['load{feeder="17"}', 'load{feeder="1"}'].find((text) => known.has(text)) ?? "";
  const grid = [
    [feeder, `sum(${feeder})`, "400"],
    ['voltage{line="3"}', 'min(voltage{line="3"})', "2"],
    ["temperature", "count(temperature > 95)", "25"],
    [feeder, `sum(${feeder}) > 15500`, ""],
    [feeder, 'sum(load{feeder=~"[1-6]"}) by (feeder)', "5%"],
  ].filter(([needs]) => known.has(needs));
  const examples = grid.length > 0 ? grid : quantities.map(({ name }) => [name, questionAbout(name), "5%"]);
  const buttons = examples.slice(0, MAX_EXAMPLES).map(([, text, width]) => button(text, () => {
    [query.value, accuracy.value] = [text, width];
    form.requestSubmit();
  }));
  find("#examples").replaceChildren(...buttons);
  if (start && query.value === "") buttons[0]?.click();
}
