// The dialog that gets a token, by single sign-on or by pasting, and the header's line about who holds it.
import { find, findAs, setText, showNotice } from "./dom.js";
import { currentToken, forgetAllTokens, forgetToken, keepToken } from "./token.js";

/** @typedef {{ state: string, verifier: string, hash: string }} Started */

/** It covers a provider and a server that are both slow. */
const PATIENCE_MS = 40_000;
const dialog = findAs("#sign-in", HTMLDialogElement);
const home = new URL(".", location.href).href;
/** Another tab may have a sign-in of its own, which it brought from another server. */
const signOuts = new BroadcastChannel("sign-out");

export function askingForToken() {
  return dialog.open;
}

/** @param {string | null} rejected the token that was tried */
export function askForToken(rejected) {
  forgetToken(rejected);
  if (currentToken() === null) showDialog(rejected ? "That token was not accepted. It may have expired." : "");
  else showHolder(); // This tab's own token hid the browser's.
}

/** @param {string} trouble */
function showDialog(trouble) {
  showNotice("#sign-in-note", trouble);
  if (!dialog.open) dialog.showModal();
  request("GET", "v1/sign-in").then(({ offered }) => (find("#single-sign-on").hidden = !offered), () => {});
}

/**
 * @param {string} method
 * @param {string} path
 * @param {{ body?: object, token?: string | null }} given
 */
async function request(method, path, { body, token } = {}) {
  const headers = new Headers(token ? { Authorization: `Bearer ${token}` } : {});
  const response = await fetch(path, { method, headers, body: JSON.stringify(body), signal: AbortSignal.timeout(PATIENCE_MS) });
  const result = await response.json();
  if (!response.ok) throw new Error(result.error, { cause: response.status });
  return result;
}

/** @param {unknown} error */
function showFailure(error) {
  showDialog(`You are not signed in: ${error instanceof Error ? error.message : error}`);
}

/** @param {Uint8Array} bytes */
function base64url(bytes) {
  return btoa(String.fromCharCode(...bytes)).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
}

async function goToProvider() {
  const [state, verifier] = [16, 32].map((size) => base64url(crypto.getRandomValues(new Uint8Array(size))));
  const challenge = base64url(new Uint8Array(await crypto.subtle.digest("SHA-256", new TextEncoder().encode(verifier))));
  const { url } = await request("POST", "v1/sign-in/browser", { body: { redirect_uri: home, state, code_challenge: challenge } });
  sessionStorage.setItem("signing-in", JSON.stringify({ state, verifier, hash: location.hash }));
  location.assign(url);
}

/** It takes only the answer to a sign-in that this tab began, so a link cannot sign anyone in as someone else. */
async function returnFromProvider() {
  const answer = new URLSearchParams(location.search);
  if (!answer.has("state")) return;
  /** @type {Started | null} */
  const started = JSON.parse(sessionStorage.getItem("signing-in") ?? "null");
  sessionStorage.removeItem("signing-in");
  history.replaceState(null, "", home + (started?.hash ?? ""));
  if (started?.state !== answer.get("state")) return;
  if (answer.has("error")) throw new Error(`the provider said ${answer.get("error_description") ?? answer.get("error")}`);
  const { token } = await request("POST", "v1/sign-in", { body: { code: answer.get("code"), code_verifier: started.verifier, redirect_uri: home } });
  keepToken(token, true);
}

async function takePasted() {
  const input = findAs("#token", HTMLInputElement);
  const [token, remember] = [input.value.trim(), findAs("#remember", HTMLInputElement).checked];
  input.value = "";
  if (remember) {
    const { name, role } = await request("GET", "v1/me", { token });
    if (role !== "reader") throw new Error(`only a reader's token can be remembered, and ${name} has the role ${role}`);
  }
  keepToken(token, remember);
  dialog.close();
  showHolder();
}

async function showHolder() {
  const token = currentToken();
  find("#holder").hidden = token === null;
  setText("#holder span", "");
  const holder = token && await request("GET", "v1/me", { token }).catch(() => undefined);
  if (holder && token === currentToken()) setText("#holder span", `${holder.name} (${holder.role})`);
}

/** The browser forgets its tokens even if no server can end them, since the next person at this desk must not have one. */
async function signOut() {
  signOuts.postMessage("");
  const ending = forgetAllTokens().map(endSignIn);
  showDialog("");
  if ((await Promise.all(ending)).includes(false)) showDialog("This browser has forgotten your token, but the servers could not end it. It works until it expires.");
  showHolder();
}

/**
 * Returns false if the token may still be a sign-in. A pasted token gets 400, and goes on working.
 * @param {string} token
 */
function endSignIn(token) {
  return request("DELETE", "v1/sign-in", { token }).then(() => true, (error) => [400, 401].includes(error.cause));
}

/** Call it before anything else reads the page's address. */
export async function enableSignIn() {
  dialog.addEventListener("cancel", (event) => event.preventDefault());
  find("#sign-in form").addEventListener("submit", (event) => {
    event.preventDefault();
    takePasted().catch(showFailure);
  });
  find("#single-sign-on").addEventListener("click", () => goToProvider().catch(showFailure));
  find("#holder button").addEventListener("click", signOut);
  signOuts.addEventListener("message", async () => {
    const own = sessionStorage.getItem("token");
    if (own && !(await endSignIn(own))) askForToken(own);
  });
  addEventListener("storage", ({ key }) => {
    if (key !== "token") return;
    if (currentToken() === null) showDialog("");
    else dialog.close();
    showHolder();
  });
  await returnFromProvider().catch(showFailure);
  showHolder();
}
