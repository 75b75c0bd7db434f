// Without TLS a browser has six connections to a server, and one is left for the status. A request that queued in the
// browser would spend its deadline there, unknown to the server.

/** Queries with deadlines over each of these may hold only so many, which keeps some for quicker ones. */
const LIMITS = location.protocol === "http:" ? [{ overMs: 1000, most: 3 }, { overMs: 500, most: 4 }, { overMs: 0, most: 5 }] : [];

/** @typedef {{deadlineMs: number, start: () => void}} Turn */

/** @type {Set<Turn>[]} */
const [holding, waiting] = [new Set(), new Set()];

function startWhatFits() {
  for (const turn of waiting) {
    const all = [...holding, turn];
    if (LIMITS.some(({ overMs, most }) => all.filter(({ deadlineMs }) => deadlineMs > overMs).length > most)) continue;
    waiting.delete(turn);
    holding.add(turn);
    turn.start();
  }
}

/**
 * Resolves to a function that gives the connection back.
 * @param {number} deadlineMs
 * @returns {Promise<() => void>}
 */
export function takeConnection(deadlineMs) {
  return new Promise((resolve) => {
    const release = () => {
      holding.delete(turn);
      startWhatFits();
    };
    /** @type {Turn} */
    const turn = { deadlineMs, start: () => resolve(release) };
    waiting.add(turn);
    startWhatFits();
  });
}
