// Links to the same board on the other servers, for when this page's own is lost.
import { find, make } from "./dom.js";

/** @type {Status | undefined} the last that named the servers */
let known;

/** @param {Status | undefined} status undefined when the server did not reply */
export function showElsewhere(status) {
  known = status?.servers?.length ? status : known;
  const notice = find("#elsewhere");
  const others = status?.ready || !known ? [] : addresses(known);
  notice.hidden = others.length === 0;
  const links = others.map(({ server, url }) => Object.assign(make("a", `server ${server}`), { href: url.href }));
  const shown = [...notice.querySelectorAll("a")].map(({ href }) => href);
  if (`${shown}` !== `${links.map(({ href }) => href)}`) notice.replaceChildren("This page's server cannot answer. Open the board on", ...links);
}

/**
 * A server knows only the others' peer addresses. Each is taken to serve HTTP on that host, at this page's port,
 * or at consecutive ports where they share a host, as under `bracket up`.
 * @param {Status} status
 */
function addresses({ server: own, servers = [] }) {
  const hostOf = (/** @type {string} */ address) => address.replace(/:\d+$/, "");
  const ownHost = hostOf(servers.find(({ server }) => server === own)?.address ?? "");
  return servers.filter(({ server }) => server !== own).map(({ server, address }) => {
    const url = new URL(location.href);
    if (hostOf(address) === ownHost) url.port = `${Number(url.port) + server - own}`;
    else url.hostname = hostOf(address);
    return { server, url };
  });
}
