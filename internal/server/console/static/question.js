// The form in which an operator types or picks a question.
import { find, findAs, make } from "./dom.js";

const MAX_EXAMPLES = 6;

const query = findAs("#query", HTMLInputElement);
const accuracy = findAs("#accuracy", HTMLInputElement);
const deadline = findAs("#deadline", HTMLSelectElement);
const form = findAs("#question", HTMLFormElement);

/** @param {(question?: Question) => void} ask is given nothing at an edit, since the last reply is not to the new text */
export function onQuestion(ask) {
  form.addEventListener("input", () => ask());
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    ask({ query: query.value, accuracy: accuracy.value.trim(), deadline_ms: Number(deadline.value) });
  });
}

/** @param {string} message empty if there is no mistake */
export function showMistake(message) {
  find("#mistake").textContent = message;
  find("#mistake").hidden = message === "";
}

/**
 * Offers questions that fit this inventory.
 * @param {Catalog} catalog
 * @param {boolean} start whether to ask the first. At a real site nothing is asked unbidden, since asking costs.
 */
export function offerQuestions({ quantities = [] }, start) {
  const selectors = quantities.flatMap(({ name, labels = [] }) =>
    labels.flatMap((label) => label.values.map((value) => ({ name, text: `${name}{${label.name}=${JSON.stringify(value)}}` }))));
  const aggregate = (/** @type {string} */ name) => (name === "load" ? "sum" : name === "voltage" ? "min" : "max");
  find("#suggestions").replaceChildren(...selectors.map(({ name, text }) => new Option(`${aggregate(name)}(${text})`)));

  const known = new Set([...quantities.map(({ name }) => name), ...selectors.map(({ text }) => text)]);
  const feeder = ['load{feeder="17"}', 'load{feeder="1"}'].find((text) => known.has(text)) ?? "";
  const grid = [
    [feeder, `sum(${feeder})`, "400"],
    ['voltage{line="3"}', 'min(voltage{line="3"})', "2"],
    ["temperature", "count(temperature > 95)", "25"],
    [feeder, `sum(${feeder}) > 15500`, ""],
    [feeder, 'sum(load{feeder=~"[1-6]"}) by (feeder)', "5%"],
  ].filter(([needs]) => known.has(needs));
  const examples = grid.length > 0 ? grid : quantities.map(({ name }) => [name, `${aggregate(name)}(${name})`, "5%"]);
  const buttons = examples.slice(0, MAX_EXAMPLES).map(([, text, width]) => {
    const button = make("button", text);
    button.setAttribute("type", "button");
    button.addEventListener("click", () => {
      [query.value, accuracy.value] = [text, width];
      form.requestSubmit();
    });
    return button;
  });
  find("#examples").replaceChildren(...buttons);
  if (start && query.value === "") buttons[0]?.click();
}
