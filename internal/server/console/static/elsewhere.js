// When this page's server is lost, it links to the same board on those that are ready, and a wall goes there by itself.
import { find, make } from "./dom.js";
import { canMoveTo, moveTo } from "./handover.js";
import { readPlace } from "./link.js";

/** An election or a moment's trouble is over before this, and is no reason to move. */
const MOVE_AFTER_MS = 3000;
const READY_TIMEOUT_MS = 900;

let cluster = "";
/** @type {Map<number, string>} the addresses of its other servers */
const known = new Map();
/** @type {number | undefined} */
let lostAt;
let movedAt = -Infinity;

// A click that asks for another tab is left to the browser, since the token can go only within this one.
find("#elsewhere").addEventListener("click", (event) => {
  const url = event.target instanceof HTMLAnchorElement ? new URL(event.target.href) : undefined;
  if (!url || event.ctrlKey || event.metaKey || event.shiftKey || !canMoveTo(url)) return;
  event.preventDefault();
  moveTo(url);
});

/** @param {Status | undefined} status undefined when the server did not reply */
export async function showElsewhere(status) {
  if (status) learnFrom(status);
  // A server that asks for a token is not lost.
  lostAt = status?.ready || find("#sign-in").hasAttribute("open") ? undefined : lostAt ?? performance.now();
  const others = lostAt === undefined ? [] : await readyOthers();
  const notice = find("#elsewhere");
  notice.hidden = lostAt === undefined || others.length === 0;
  const links = others.map(({ server, url }) => Object.assign(make("a", `server ${server}`), { href: url.href }));
  const shown = [...notice.querySelectorAll("a")].map(({ href }) => href);
  if (`${shown}` !== `${links.map(({ href }) => href)}`) notice.replaceChildren("This page's server cannot answer. Open the board on", ...links);

  const next = others.find(({ url }) => canMoveTo(url));
  if (!next || readPlace().view !== "wall" || performance.now() - Math.max(lostAt ?? Infinity, movedAt) < MOVE_AFTER_MS) return;
  movedAt = performance.now();
  moveTo(next.url);
}

/**
 * A server knows a peer's address only once they have met, and the members only while it is ready.
 * @param {Status} status
 */
function learnFrom({ server: own, ready, cluster: name = "", servers = [] }) {
  if (name !== cluster) {
    if (!ready && known.size > 0) return;
    cluster = name;
    known.clear();
  }
  for (const id of known.keys()) {
    if (id === own || (ready && !servers.some(({ server }) => server === id))) known.delete(id);
  }
  for (const { server, http } of servers) {
    if (server !== own && http) known.set(server, http);
  }
}

/**
 * A wall takes its token along, so no address is ever guessed.
 * A server lets this page read its reply only if it is of the same cluster, so an address that has been reused never leads to another site's values.
 */
async function readyOthers() {
  const others = [...known].map(([server, http]) => ({ server, url: new URL(`//${http}/${location.hash || "#live"}`, location.href) }));
  const path = `readyz?${new URLSearchParams({ cluster })}`;
  const replies = await Promise.all(others.map(({ url }) =>
    fetch(new URL(path, url), { cache: "no-store", redirect: "error", signal: AbortSignal.timeout(READY_TIMEOUT_MS) }).then((response) => response.text()).catch(() => "")));
  return others.filter((_, i) => replies[i] === "ready\n");
}
