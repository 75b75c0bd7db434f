// Joins the views to the server: one watch, and one poll of its status.
import { addToBand, drawBand, resetBand } from "./band.js";
import { drawCost, showCluster } from "./cluster.js";
import { setText } from "./dom.js";
import { duration } from "./format.js";
import { getJSON, sleep } from "./http.js";
import { drawIntervals, resetIntervals, showIntervals } from "./intervals.js";
import { offerQuestions, onQuestion, showMistake } from "./question.js";
import { clearReadout, showReadout } from "./readout.js";
import { enableSandbox, showSandbox } from "./sandbox.js";
import { watch } from "./watch.js";

const REPLY_EVERY_MS = 500;
// Explaining 48,000 sensors takes megabytes.
const EXPLAIN_EVERY_MS = 2000;
const STATUS_EVERY_MS = 1000;
const DRAW_EVERY_MS = 200;

/** @type {Question | undefined} */
let question;
let watching = new AbortController();
/** @type {{ageMs: () => number, lastsMs: number} | undefined} */
let shown;

/** Withdraws a reply once the next is overdue, as it is when the page has been frozen. */
function showAge() {
  if (shown && shown.ageMs() > shown.lastsMs) {
    shown = undefined;
    resetIntervals();
    clearReadout("ASKING", "The last reply is too old to show.");
  }
  setText("#age", shown ? `asked ${duration(shown.ageMs())} ago` : "");
}

function view() {
  return ["#sensors", "#cluster"].includes(location.hash) ? location.hash.slice(1) : "live";
}

function showView() {
  for (const element of document.querySelectorAll("[data-views]")) {
    element.toggleAttribute("hidden", !element.getAttribute("data-views")?.includes(view()));
  }
  for (const link of document.querySelectorAll("nav a")) {
    link.setAttribute("aria-current", `${link.getAttribute("href") === `#${view()}`}`);
  }
  restartWatch();
}

/** A hidden tab watches nothing: it would spend field cost, and come back showing an old interval. */
async function restartWatch() {
  watching.abort();
  watching = new AbortController();
  shown = undefined;
  setText("#asked", question?.query ?? "");
  showAge();
  resetIntervals();
  showMistake("");
  clearReadout(question ? "ASKING" : "IDLE", question ? "Waiting for the first reply." : "Type or pick a question, and press Watch.");
  if (!question || document.hidden) return;
  const explain = view() === "sensors";
  const everyMs = explain ? EXPLAIN_EVERY_MS : REPLY_EVERY_MS;
  const lastsMs = Math.max(everyMs, question.deadline_ms) + question.deadline_ms;
  await watch(question, { everyMs, explain, signal: watching.signal }, (reply, ageMs) => {
    shown = { ageMs, lastsMs };
    showReadout(reply);
    showAge();
    addToBand(reply, lastsMs - ageMs());
    showIntervals(reply);
  }).catch((mistake) => {
    shown = undefined;
    resetIntervals();
    showMistake(mistake.message);
    clearReadout("IDLE", "The server did not accept this question.");
  });
}

async function pollStatus() {
  let offeredFor = NaN;
  for (; ; await sleep(STATUS_EVERY_MS)) {
    /** @type {Status | undefined} */
    const status = await getJSON("v1/status").catch(() => undefined);
    showCluster(status);
    if (!status) continue;
    showSandbox(status);
    if (status.inventory_version === offeredFor) continue;
    /** @type {Catalog | undefined} */
    const catalog = await getJSON("v1/catalog").catch(() => undefined);
    if (!catalog) continue;
    offerQuestions(catalog, status.sandbox);
    offeredFor = status.inventory_version;
  }
}

onQuestion((asked) => {
  question = asked;
  resetBand(asked?.query ?? "");
  restartWatch();
});
enableSandbox(() => question);
addEventListener("hashchange", showView);
addEventListener("resize", drawIntervals);
document.addEventListener("visibilitychange", restartWatch);
setInterval(showAge, DRAW_EVERY_MS);
setInterval(drawBand, DRAW_EVERY_MS);
setInterval(drawCost, DRAW_EVERY_MS);
showView();
pollStatus();
