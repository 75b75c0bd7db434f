// Carries the token to another server's page, which has storage of its own. It goes in two halves, each useless alone:
// one in the address, which a browser may keep in its history, and one in the tab's name, which a later page could read.
import { currentToken, keepToken } from "./token.js";

const HALF = /&handover=([\d.]+)$/;

/**
 * Only Chromium's family keeps a tab's name from one host to another. Elsewhere a move would end at the dialog for a token.
 * @param {URL} url
 */
export function canMoveTo(url) {
  return !currentToken() || (url.protocol === "https:" && (url.hostname === location.hostname || "userAgentData" in navigator));
}

/** @param {URL} url */
export function moveTo(url) {
  const token = new TextEncoder().encode(currentToken() ?? "");
  if (token.length === 0) return location.replace(url);
  const pad = crypto.getRandomValues(new Uint8Array(token.length));
  window.name = token.map((byte, i) => byte ^ pad[i]).join(".");
  location.replace(`${url}&handover=${pad.join(".")}`);
}

export function receiveToken() {
  const pad = HALF.exec(location.hash)?.[1].split(".");
  if (!pad) return;
  const other = window.name.split(".");
  if (other.length === pad.length) keepToken(String.fromCharCode(...pad.map((byte, i) => Number(byte) ^ Number(other[i]))), false);
  window.name = "";
  history.replaceState(null, "", location.hash.replace(HALF, ""));
}
