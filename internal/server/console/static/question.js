// The form in which an operator types or picks a question.
import { button, find, findAs, setText, showNotice } from "./dom.js";
import { keyOf, readPlace } from "./link.js";
import { aggregateOf, decisionOf } from "./syntax.js";

const MAX_EXAMPLES = 6;
/** A browser is slow with a longer list. Browse has the rest. */
const MAX_SUGGESTIONS = 10_000;

const query = findAs("#query", HTMLInputElement);
const accuracy = findAs("#accuracy", HTMLInputElement);
const deadline = findAs("#deadline", HTMLSelectElement);
const age = findAs("#age", HTMLSelectElement);
const title = findAs("#title", HTMLInputElement);
const form = findAs("#question", HTMLFormElement);
let typed = "";
/** Whether the page filled in the accuracy, and the operator has left it alone. */
let suggested = false;
/** @type {Question | undefined} the card that is being mended in the form */
let replacing;

/** @param {(question: Question, replaced?: Question) => string} ask returns why it would not, or nothing */
export function onQuestion(ask) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    if (suggested && decisionOf(query.value)) accuracy.value = "";
    suggested = false;
    const question = {
      query: query.value.trim(), accuracy: accuracy.value.trim(), title: title.value.trim(),
      deadline_ms: Number(deadline.value), max_age_ms: Number(age.value) || undefined,
    };
    const objection = ask(question, replacing);
    showNotice("#mistake", objection);
    typed = keyOf(question);
    if (!objection) fill("", ""); // Only a card's own text may stand by its answer.
  });
  addEventListener("hashchange", () => {
    showNotice("#mistake", "");
    if (!readPlace().questions.some((question) => replacing && keyOf(question) === keyOf(replacing))) replace(undefined);
  });
  accuracy.addEventListener("input", () => (suggested = false));
  find("#keep").addEventListener("click", () => replace(undefined));
}

/**
 * @param {string} text
 * @param {string} width
 */
function fill(text, width) {
  [query.value, accuracy.value, title.value, suggested] = [text, width, "", false];
  if (replacing || !text) select(age, 0); // An age is one card's choice.
  replace(undefined);
}

/** @param {Question | undefined} question */
function replace(question) {
  replacing = question;
  find("#replacing").hidden = !question;
  setText("#replacing span", question ? `Watch will replace the card ${question.title || question.query}` : "");
}

/**
 * Puts a card's question in the form. What is then watched takes that card's place.
 * @param {Question} question
 */
export function edit(question) {
  fill(question.query, question.accuracy);
  select(deadline, question.deadline_ms);
  select(age, question.max_age_ms ?? 0);
  title.value = question.title;
  replace(question);
  query.focus();
}

/**
 * A link may give a time that the list lacks.
 * @param {HTMLSelectElement} list
 * @param {number} ms
 */
function select(list, ms) {
  if (![...list.options].some(({ value }) => value === `${ms}`)) list.add(new Option(`${ms} ms`, `${ms}`));
  list.value = `${ms}`;
}

/**
 * Puts a question that was just typed, and is mistaken, back in the form for mending.
 * @param {Question} question
 * @param {string} message
 */
export function giveBack(question, message) {
  if (keyOf(question) !== typed) return;
  showNotice("#mistake", message);
  if (query.value === "") edit(question);
  typed = "";
}

/**
 * Puts a question in the form, for the operator to finish. An accuracy that was there was meant for another.
 * @param {string} text
 */
export function draft(text) {
  fill(text, accuracyFor(text));
  suggested = true;
  query.focus();
}

/**
 * Voltages and temperatures vary by much less than their size.
 * @param {string} text
 */
export function accuracyFor(text) {
  return ["sum", "count"].includes(aggregateOf(text)) ? "5%" : "1%";
}

/**
 * @param {string} quantity
 * @param {string} [label]
 * @param {string} [value]
 */
export function questionAbout(quantity, label, value) {
  const aggregate = quantity === "load" ? "sum" : quantity === "voltage" ? "min" : "max";
  return `${aggregate}(${label ? selector(quantity, label, value ?? "") : quoted(quantity)})`;
}

/** @param {string} quantity */
export function quoted(quantity) {
  return /^[\p{L}\p{Nd}\p{M}_.:/+-]+$/u.test(quantity) ? quantity : JSON.stringify(quantity);
}

/**
 * @param {string} quantity
 * @param {string} label
 * @param {string} value
 */
function selector(quantity, label, value) {
  return `${quoted(quantity)}{${label}=${JSON.stringify(value)}}`;
}

/**
 * Offers questions that fit this inventory.
 * @param {Catalog} catalog
 * @param {boolean} start whether to ask the first. At a real site nothing is asked unbidden, since asking costs.
 */
export function offerQuestions({ quantities = [] }, start) {
  const choices = quantities.flatMap(({ name, labels = [] }) =>
    labels.flatMap((label) => label.values.map((value) => /** @type {const} */ ([name, label.name, value]))));
  find("#suggestions").replaceChildren(...choices.slice(0, MAX_SUGGESTIONS).map((choice) => new Option(questionAbout(...choice))));

  const known = new Set([...quantities.map(({ name }) => name), ...choices.map((choice) => selector(...choice))]);
  const feeder = ['load{feeder="17"}', 'load{feeder="1"}'].find((text) => known.has(text)) ?? "";
  const grid = [
    [feeder, `sum(${feeder})`, "400"],
    ['voltage{line="3"}', 'min(voltage{line="3"})', "2"],
    ["temperature", "count(temperature > 95)", "25"],
    [feeder, `sum(${feeder}) > 15500`, ""],
    [feeder, 'sum(load{feeder=~"[1-6]"}) by (feeder)', "5%"],
    ["temperature", "topk(10, temperature)", "1"],
  ].filter(([needs]) => known.has(needs));
  const examples = grid.length > 0 ? grid : quantities.map(({ name }) => [name, questionAbout(name), accuracyFor(questionAbout(name))]);
  const buttons = examples.slice(0, MAX_EXAMPLES).map(([, text, width]) => button(text, () => {
    fill(text, width);
    form.requestSubmit();
  }));
  find("#examples").replaceChildren(...buttons);
  if (start && query.value === "") buttons[0]?.click();
}
