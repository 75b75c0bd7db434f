// A standing question's last hours, from the servers' records of their replies.
import { drawSteps } from "./band.js";
import { find, findAs, setText, showNotice } from "./dom.js";
import { clockTime, counted, duration, gapsOf, interval, number, someOf } from "./format.js";
import { getJSON, serverNow } from "./http.js";
import { go, hashOf, readPlace } from "./link.js";
import { Plot } from "./plot.js";
import { subjectOf } from "./syntax.js";
import { stopwatch } from "./watch.js";

const PAGE_REPLIES = 10_000;
const MOST_PAGES = 6;
const TIMEOUT_MS = 30_000;
const CURRENT_FOR_MS = 60_000;
const FIRST_RETRY_MS = 5000;
const USUAL_EVERY_MS = 1000;

const canvas = findAs("#history canvas", HTMLCanvasElement);
const span = findAs("#history-span", HTMLSelectElement);
/** @type {Standing[]} */
let known = [];
/** @type {{steps: Step[], wordings: Wording[], from: number, until: number} | undefined} */
let chart;
let loadedFor = "";
let loading = new AbortController();
let ageMs = () => 0;
/** A chart that failed, or lacks a server, is loaded again after this. It doubles each time, up to a minute. */
let retryMs = FIRST_RETRY_MS;

span.addEventListener("change", () => go({ span: span.value }));
find("#renew-history").addEventListener("click", renew);
find("#alarms").addEventListener("click", ({ target }) => target instanceof HTMLAnchorElement && target.hash === hashOf(readPlace()) && renew());
addEventListener("resize", draw);

function renew() {
  loadedFor = "";
  showHistory();
}

export function dateHistory() {
  showNotice("#history-age", chart && ageMs() > CURRENT_FOR_MS ? `✕ Out of date: this chart ends at ${clockTime(chart.until)}. Press Renew.` : "");
}

/** Every server reads its disk for this, so it is loaded once for each choice, and labelled with the time of day. */
export function showHistory(questions = known) {
  known = questions;
  const { view, standing, group, span: wanted } = readPlace();
  span.value = ([...span.options].find(({ value }) => value === wanted) ?? span.options[1]).value;
  const question = view === "alarms" ? known.find(({ name }) => name === standing) : undefined;
  const key = JSON.stringify([question?.name, question?.query, group, span.value]);
  if (key === loadedFor) return;
  loading.abort();
  [loadedFor, loading, chart, retryMs] = [key, new AbortController(), undefined, FIRST_RETRY_MS];
  find("#history").hidden = !question;
  if (!question) return;
  setText("#history h2", `${question.name}${group ? ` [${group}]` : ""}: ${question.query}`);
  setText("#history-note", "Reading the record.");
  draw();
  find("#history").scrollIntoView({ block: "nearest" });
  showChart(question, group, loading.signal);
}

/**
 * @param {Standing} question
 * @param {string} group
 * @param {AbortSignal} signal
 */
async function showChart(question, group, signal) {
  const [until, sinceAsked] = [serverNow(), stopwatch()];
  const from = until - Number(span.value);
  try {
    const { steps, wordings, gaps, lacksServer } = await load(question, group, from, until, signal);
    if (signal.aborted) return;
    [chart, ageMs] = [{ steps, wordings, from, until }, sinceAsked];
    const whole = question.each ? ["This is the count of all its sensors, since no one sensor's values are recorded."] : [];
    setText("#history-note", [...whole, `From ${clockTime(from)} to ${clockTime(until)}: ${summaryOf(steps, question.reply?.unit ?? "")}`, ...changesOf(wordings), ...gaps].join(" "));
    draw();
    if (!lacksServer) return;
  } catch (error) {
    if (signal.aborted) return;
    setText("#history-note", `✕ The record could not be read: ${/** @type {Error} */ (error).message}`);
    chart = undefined;
    draw();
  }
  setTimeout(() => signal.aborted || showChart(question, group, signal), retryMs);
  retryMs = Math.min(2 * retryMs, CURRENT_FOR_MS);
}

/**
 * @param {Standing} question
 * @param {string} group
 * @param {number} from
 * @param {number} until
 * @param {AbortSignal} signal
 */
async function load({ name, query, every_ms, deadline_ms }, group, from, until, signal) {
  /** @type {Step[]} newest first */
  const steps = [];
  /** @type {Wording[]} newest first */
  const wordings = [{ at: until, query }];
  const [gaps, subject] = [new Set(), subjectOf(query)];
  let [unread, lacksServer, damaged] = [until, false, false];
  for (let page = 0; page < MOST_PAGES && unread > from; page++) {
    const search = new URLSearchParams({ standing: name, from_ms: `${from}`, until_ms: `${unread}`, limit: `${PAGE_REPLIES}` });
    /** @type {Replies} */
    const found = await getJSON(`v1/replies?${search}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]) });
    // The page is whole only after this time.
    unread = Math.max(found.stopped_at_ms ?? 0, found.replies[PAGE_REPLIES - 1]?.at_ms ?? 0);
    lacksServer ||= found.missing_servers.length > 0;
    damaged ||= Boolean(found.damaged);
    for (const gap of gapsOf({ ...found, stopped_at_ms: 0 }, from)) gaps.add(gap);
    for (const record of found.replies) {
      if (record.at_ms <= unread || record.question !== name) continue;
      const later = wordings[wordings.length - 1];
      // Another limit belongs on this chart, but another quantity does not.
      if (record.query !== later.query && subjectOf(record.query) !== subject) {
        gaps.add(`It has also asked ${record.query}, which is not drawn.`);
        continue;
      }
      if (record.query === later.query) later.at = record.at_ms;
      else wordings.push({ at: record.at_ms, query: record.query });
      const result = record.groups ? record.groups.find(({ value }) => value === group) : record;
      if (!result) continue;
      const { low, high } = Number.isFinite(result.high - result.low) ? result : { low: -Infinity, high: Infinity };
      // The period may have been lengthened since, and an earlier release did not record it.
      const lastsMs = (record.every_ms ?? Math.min(every_ms, USUAL_EVERY_MS)) + (record.deadline_ms ?? deadline_ms);
      const end = Math.min(steps.at(-1)?.at ?? until, record.at_ms + lastsMs);
      steps.push({ at: record.at_ms, until: end, low, high, reason: result.status === "answer" ? undefined : record.reason, partial: Boolean(record.skipped) });
    }
  }
  if (unread > from) gaps.add(`There are too many records to look back before ${clockTime(unread)}.`);
  steps.reverse();
  if (damaged && steps.length > 0) gaps.add(blanksOf(steps));
  return { steps, wordings: wordings.reverse(), gaps, lacksServer };
}

/** @param {Wording[]} wordings */
function changesOf(wordings) {
  const changes = wordings.slice(1).map(({ at }, i) => `until ${clockTime(at)} it asked ${wordings[i].query}`).reverse();
  return changes.length > 0 ? [`An upright line marks each change: ${someOf(changes)}.`] : [];
}

/** @param {Step[]} steps */
function blanksOf(steps) {
  const blanks = steps.slice(1).map(({ at }, i) => ({ from: steps[i].until, at })).filter(({ from, at }) => from < at);
  const named = blanks.map(({ from, at }) => `${duration(at - from)} from ${clockTime(from)}`);
  return `Between its first reply and its last, this chart ${blanks.length > 0 ? `is blank for ${someOf(named)}` : "has no blank"}.`;
}

/**
 * @param {Step[]} steps
 * @param {string} unit
 */
function summaryOf(steps, unit) {
  const answers = steps.filter(({ reason }) => !reason);
  const all = answers.reduce((hull, { low, high }) => ({ low: Math.min(hull.low, low), high: Math.max(hull.high, high) }), { low: Infinity, high: -Infinity });
  const partial = steps.filter((step) => step.partial).length;
  return `${counted(answers.length, "answer")}${answers.length > 0 ? ` within ${interval(all, unit)}` : ""}, and ${counted(steps.length - answers.length, "refusal")}.` +
    (partial > 0 ? ` △ ${number(partial)} of them left out sensors that were out of service.` : "");
}

function draw() {
  if (canvas.clientWidth === 0) return;
  const plot = new Plot(canvas, chart && chart.until - chart.from);
  if (!chart) return;
  drawSteps(plot, chart.steps, chart.wordings, chart.until);
  plot.clockAxis(chart.until);
}
