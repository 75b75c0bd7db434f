import { askForToken, askingForToken } from "./signin.js";
import { currentToken } from "./token.js";

/** The server's complaint about a request. */
export class Mistake extends Error {
  code = "";
}

/** Calls fail at once while a token is asked for, so that nothing old stays on show behind the dialog. */
export class NoToken extends Error {}

let serverAheadMs = 0;

/** The time of day on this page's server, rounded up. Its records go by that, and the browser's clock may be wrong. */
export function serverNow() {
  return Date.now() + serverAheadMs;
}

/**
 * Returns only a successful response.
 * @param {string} path
 * @param {RequestInit} options
 */
export async function call(path, options) {
  if (askingForToken()) throw new NoToken("This page needs a token.");
  const token = currentToken();
  const response = await fetch(path, { ...options, headers: token ? { Authorization: `Bearer ${token}` } : {} });
  const date = response.headers.get("Date");
  if (date) serverAheadMs = Date.parse(date) + 1000 - Date.now();
  if (response.ok) return response;
  const { error, code } = await response.json(); // A proxy's own page is not JSON, and throws.
  if (response.status === 401) {
    if (token === currentToken()) askForToken(token);
    throw new NoToken(error);
  }
  throw response.status < 500 ? Object.assign(new Mistake(error), { code }) : new Error(error);
}

/**
 * @param {string} path
 * @param {RequestInit} options
 */
export async function getJSON(path, options = {}) {
  return (await call(path, { signal: AbortSignal.timeout(3000), ...options })).json();
}

/** @param {number} ms */
export function sleep(ms) {
  return new Promise((resolve) => setTimeout(resolve, ms));
}
