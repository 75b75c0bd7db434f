// Everything shown goes through textContent, so text from users and inventories stays text.

/**
 * @template {HTMLElement} T
 * @param {string} selector
 * @param {new () => T} kind
 * @param {ParentNode} within
 * @returns {T}
 */
export function findAs(selector, kind, within = document) {
  const element = within.querySelector(selector);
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
 * @param {ParentNode} within
 */
export function setText(selector, text, within = document) {
  const element = findAs(selector, HTMLElement, within);
  if (element.textContent !== text) element.textContent = text;
}

/**
 * @param {string} selector
 * @param {string} text hides it, if empty
 */
export function showNotice(selector, text) {
  setText(selector, text);
  find(selector).hidden = text === "";
}

/**
 * @param {string} selector
 * @param {Record<string, string>} figures
 */
export function showFigures(selector, figures) {
  const items = Object.entries(figures).map(([name, value]) => make("div", make("dt", name), make("dd", value)));
  find(selector).replaceChildren(...items);
}

/**
 * @param {string} text
 * @param {() => void} pressed
 */
export function button(text, pressed) {
  const element = document.createElement("button");
  [element.type, element.textContent] = ["button", text];
  element.addEventListener("click", pressed);
  return element;
}

/**
 * A button in a table's row. Its label names the row, so that a table which is renewed never keeps another row's.
 * @param {string} text
 * @param {string} subject
 * @param {() => void} pressed
 */
export function action(text, subject, pressed) {
  const element = button(text, pressed);
  element.setAttribute("aria-label", `${text} ${subject}`);
  return element;
}
