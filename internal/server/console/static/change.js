// Changes to the site: each is confirmed in a dialog, and ends in a plain word of how it went.
import { find, findAs, setText, showNotice } from "./dom.js";
import { clockTime } from "./format.js";
import { getJSON, Mistake, NoToken, serverNow } from "./http.js";

/** A change waits for a leader, and then for every server. */
const TIMEOUT_MS = 30_000;

addEventListener("hashchange", () => showNotice("#changed", ""));

/**
 * @param {string} method
 * @param {string} path
 * @param {object} [body]
 * @returns {Promise<Changed>}
 */
export function change(method, path, body) {
  return getJSON(path, { method, body: body && JSON.stringify(body), signal: AbortSignal.timeout(TIMEOUT_MS) });
}

/**
 * The notice stays while others may change the same thing, so it has a time.
 * @param {string} done what has happened
 * @param {Changed} changed
 * @param {string} [shortfall] what has not
 */
export function report(done, { unconfirmed }, shortfall) {
  const doubts = [shortfall, unconfirmed && `Server ${unconfirmed.join(", ")} has not confirmed it yet.`].filter(Boolean);
  showNotice("#changed", [`${done} at ${clockTime(serverNow())}.`, ...doubts].join(" ✕ "));
  find("#changed").dataset.state = doubts.length > 0 ? "unknown" : "quiet";
  setTimeout(() => find("#changed").scrollIntoView({ block: "nearest" })); // The dialog first closes, and scrolls back to its button.
}

/**
 * A change whose reply was lost may still have been made, and must not pass for one that was refused.
 * @param {unknown} error
 */
export function failureOf(error) {
  const { message } = /** @type {Error} */ (error);
  if (error instanceof Mistake && error.code === "unknown_parameter") {
    return "✕ Refused: the server that leads is of an earlier release, which cannot check for other people's changes. Use the bracket command until it is upgraded.";
  }
  if (error instanceof Mistake || error instanceof NoToken) return `✕ Refused: ${message}`;
  const lost = error instanceof TypeError || error instanceof DOMException; // Each browser has its own words for these.
  return `✕ The change may or may not have been made, so look before you try again. The cause: ${lost ? "this page's server did not reply." : message}`;
}

/** A dialog whose form makes one change. It stays open, with what was typed, until that succeeds. */
export class ChangeDialog {
  /** @type {() => Promise<void>} */
  #perform = async () => {};

  /** @param {string} selector */
  constructor(selector) {
    this.selector = selector;
    this.dialog = findAs(selector, HTMLDialogElement);
    this.form = findAs("form", HTMLFormElement, this.dialog);
    this.submit = findAs(".primary", HTMLButtonElement, this.dialog);
    this.cancel = findAs(".cancel", HTMLButtonElement, this.dialog);
    this.cancel.addEventListener("click", () => this.dialog.close());
    this.dialog.addEventListener("cancel", (event) => this.submit.disabled && event.preventDefault());
    this.form.addEventListener("submit", async (event) => {
      event.preventDefault();
      this.submit.disabled = this.cancel.disabled = true;
      showNotice(`${selector} .notice`, "");
      await this.#perform().then(() => this.dialog.close(), (error) => showNotice(`${selector} .notice`, failureOf(error)));
      this.submit.disabled = this.cancel.disabled = false;
      this.submit.scrollIntoView({ block: "nearest" }); // On a small screen, that shows the notice above it.
    });
  }

  /**
   * @param {{title: string, note: string, action: string}} texts
   * @param {() => Promise<void>} perform
   */
  open({ title, note, action }, perform) {
    this.#perform = perform;
    this.form.reset();
    setText("h2", title, this.dialog);
    setText(".note", note, this.dialog);
    this.submit.textContent = action;
    showNotice(`${this.selector} .notice`, "");
    showNotice("#changed", "");
    this.dialog.showModal();
  }

  /** @param {string} name */
  field(name) {
    return findAs(`[name="${name}"]`, HTMLInputElement, this.form);
  }
}

export const confirmation = new ChangeDialog("#confirm");
