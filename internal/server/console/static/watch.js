import { call, Mistake, sleep } from "./http.js";

// The server sends a heartbeat every 250 ms.
const PATIENCE_MS = 1000;
const RECONNECT_MS = 300;

/** @type {Reply} */
const NO_SERVER = {
  status: "refusal", reason: "no_server", low: -Infinity, high: Infinity,
  unit: "", sensors: 0, unreachable: 0, probed: 0, cost: 0,
};

/**
 * Hands over replies until the signal ends it, and no_server refusals for as long as the server is lost.
 * It rejects only with a Mistake. EventSource would not do, because it cannot send a token.
 * @param {Record<string, string>} parameters
 * @param {AbortSignal} signal
 * @param {(reply: Reply) => void} onReply
 */
export async function watch(parameters, signal, onReply) {
  while (!signal.aborted) {
    try {
      await follow(`v1/watch?${new URLSearchParams(parameters)}`, signal, onReply);
    } catch (error) {
      if (error instanceof Mistake && !signal.aborted) throw error;
    }
    if (!signal.aborted) onReply(NO_SERVER);
    await sleep(RECONNECT_MS);
  }
}

/**
 * @param {string} path
 * @param {AbortSignal} signal
 * @param {(reply: Reply) => void} onReply
 */
async function follow(path, signal, onReply) {
  const silence = new AbortController();
  const startTimer = () => setTimeout(() => silence.abort(), PATIENCE_MS);
  let timer = startTimer();
  const response = await call(path, { signal: AbortSignal.any([signal, silence.signal]) });
  const reader = /** @type {ReadableStream} */ (response.body).pipeThrough(new TextDecoderStream()).getReader();
  let partial = "";
  let event = "";
  for (let chunk = await reader.read(); !chunk.done && !signal.aborted; chunk = await reader.read()) {
    clearTimeout(timer);
    const lines = chunk.value.split("\n");
    lines[0] = partial + lines[0];
    partial = lines.pop() ?? "";
    for (const line of lines) {
      if (line.startsWith("event:")) event = line.slice("event:".length).trim();
      // After an error event the server closes the stream, and reconnecting reports the cause.
      else if (line.startsWith("data:") && event === "reply") onReply(JSON.parse(line.slice("data:".length)));
    }
    timer = startTimer();
  }
}
