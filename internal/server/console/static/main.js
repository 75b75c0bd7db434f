// Joins the views to the page's address, and to one poll of the server's status.
import { dateAlarms, doubtAlarms, pollAlarms, showAlarmTable } from "./alarms.js";
import { drawBand } from "./band.js";
import { add, chosen, showAges, showBoard } from "./board.js";
import { showCatalog } from "./browse.js";
import { drawCost, showCluster } from "./cluster.js";
import { contain } from "./contain.js";
import { resetDetails, showDetails } from "./details.js";
import { find, setText, showNotice } from "./dom.js";
import { showElsewhere } from "./elsewhere.js";
import { counted } from "./format.js";
import { receiveToken } from "./handover.js";
import { dateHistory, showHistory } from "./history.js";
import { getJSON, sleep } from "./http.js";
import { drawIntervals, resetIntervals, showIntervals } from "./intervals.js";
import { hashOf, MAX_QUESTIONS, readPlace } from "./link.js";
import { dateListed, pollListed, resetListed, useCatalog } from "./listed.js";
import { followMeters } from "./meters.js";
import { offerQuestions, onQuestion } from "./question.js";
import { showRankings } from "./rankings.js";
import { dateRepairs, enableRepairs, resetRepairs } from "./repairs.js";
import { followCaller } from "./rights.js";
import { enableSandbox, showSandbox } from "./sandbox.js";
import { askingForToken, enableSignIn } from "./signin.js";
import { useUnits } from "./units.js";

const STATUS_EVERY_MS = 1000;
const DRAW_EVERY_MS = 200;

function showPlace() {
  const [place, before] = [readPlace(), chosen()];
  document.body.dataset.view = place.view;
  for (const element of document.querySelectorAll("[data-views]")) {
    element.toggleAttribute("hidden", !element.getAttribute("data-views")?.includes(place.view));
  }
  for (const link of document.querySelectorAll("a[data-view]")) {
    const view = link.getAttribute("data-view") ?? "";
    link.setAttribute("href", hashOf({ ...place, view }));
    link.setAttribute("aria-current", `${view === place.view}`);
  }
  showNotice("#left-out", place.leftOut ? `A board holds ${MAX_QUESTIONS} questions, so this link's last ${counted(place.leftOut, "question")} cannot be shown.` : "");
  showBoard(showChosen);
  find("#chosen").hidden = !chosen();
  setText("#chosen-query", chosen()?.question.query ?? "");
  if (chosen() !== before) {
    resetIntervals();
    resetRepairs();
    resetDetails();
    resetListed(chosen()?.question);
  }
  showChosen();
  showAlarmTable();
  showHistory();
}

function showChosen() {
  showDetails(chosen()?.reply);
  showIntervals(chosen()?.explained);
  draw();
}

function draw() {
  showAges();
  dateListed();
  dateAlarms();
  dateHistory();
  dateRepairs(chosen()?.reply);
  drawBand(chosen()?.steps ?? [], chosen()?.question.query ?? "");
  drawCost();
}

async function pollStatus() {
  for (; ; await sleep(STATUS_EVERY_MS)) await contain(renewStatus, () => showCluster(undefined));
}

let offeredFor = NaN;

async function renewStatus() {
  /** @type {Status | undefined} */
  const status = await getJSON("v1/status").catch(() => undefined);
  showCluster(status);
  doubtAlarms(status);
  showElsewhere(status);
  showRankings(status);
  followMeters(status, status && await followCaller());
  if (askingForToken() && !Number.isNaN(offeredFor)) offerCatalog({}, NaN, false);
  if (!status) return;
  showSandbox(status);
  if (status.inventory_version === offeredFor) return;
  /** @type {Catalog | undefined} */
  const catalog = await getJSON("v1/catalog").catch(() => undefined);
  if (catalog) offerCatalog(catalog, status.inventory_version, status.sandbox && location.hash === "");
}

/**
 * @param {Catalog} catalog
 * @param {number} version is the inventory's
 * @param {boolean} start asks the first example
 */
function offerCatalog(catalog, version, start) {
  showCatalog(catalog);
  useCatalog(catalog);
  useUnits(catalog);
  offerQuestions(catalog, start);
  offeredFor = version;
}

receiveToken();
await enableSignIn();
onQuestion(add);
enableRepairs(chosen);
enableSandbox(() => chosen()?.question);
addEventListener("hashchange", showPlace);
addEventListener("resize", drawIntervals);
document.addEventListener("visibilitychange", showPlace);
setInterval(draw, DRAW_EVERY_MS);
showPlace();
pollStatus();
pollAlarms();
pollListed(chosen);
