// What the page's token may do. The server decides; this only keeps the page from offering what would be refused.
import { find, setText } from "./dom.js";
import { getJSON } from "./http.js";
import { currentToken } from "./token.js";

/** @type {Caller | undefined} */
let caller;
/** @type {string | null | undefined} the token that it has, which is null at a site with none */
let knownFor;

/** Returns who is calling, and asks the server only when the token has changed. */
export async function followCaller() {
  const token = currentToken();
  if (token !== knownFor) {
    caller = await getJSON("v1/me").catch(() => undefined);
    knownFor = caller && token;
  }
  find("#add-alarm").hidden = !mayAddAlarms();
  find("#find-meter").hidden = !isOperator();
  setText("#scope-note", caller?.scope ? `You may change only the sensors in ${caller.scope}.` : "");
  return caller;
}

export function isOperator() {
  return caller?.role === "operator" || caller?.role === "admin";
}

/** A budget would not limit a standing question, so a token that has one may only remove them. */
export function mayAddAlarms() {
  return isOperator() && !caller?.budget;
}

/** @param {Standing} question */
export function owns({ owner }) {
  return caller?.role === "admin" || (caller?.role === "operator" && owner === caller.name);
}
