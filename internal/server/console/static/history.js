// A standing question's last hours, from the servers' records of their replies.
import { drawSteps } from "./band.js";
import { find, findAs, setText } from "./dom.js";
import { clockTime, counted, gapsOf, interval } from "./format.js";
import { getJSON } from "./http.js";
import { readPlace } from "./link.js";
import { Plot } from "./plot.js";

const PAGE_REPLIES = 10_000;
const MOST_PAGES = 6;
const TIMEOUT_MS = 30_000;

const canvas = findAs("#history canvas", HTMLCanvasElement);
const span = findAs("#history-span", HTMLSelectElement);
/** @type {Standing[]} */
let known = [];
/** @type {{steps: Step[], query: string, from: number, until: number} | undefined} */
let chart;
let loadedFor = "";
let loading = new AbortController();

span.addEventListener("change", () => showHistory());
find("#renew-history").addEventListener("click", () => {
  loadedFor = "";
  showHistory();
});
addEventListener("resize", draw);

/** Every server reads its disk for this, so it is loaded once for each choice, and labelled with the time of day. */
export async function showHistory(questions = known) {
  known = questions;
  const { view, standing, group } = readPlace();
  const question = view === "alarms" ? known.find(({ name }) => name === standing) : undefined;
  const key = JSON.stringify([question?.name, question?.query, group, span.value]);
  if (key === loadedFor) return;
  loading.abort();
  [loadedFor, loading, chart] = [key, new AbortController(), undefined];
  find("#history").hidden = !question;
  if (!question) return;
  setText("#history h2", `${question.name}${group ? ` [${group}]` : ""}: ${question.query}`);
  setText("#history-note", "Reading the record.");
  draw();
  find("#history").scrollIntoView({ block: "nearest" });
  const [{ signal }, until] = [loading, Date.now()];
  const from = until - Number(span.value);
  try {
    const { steps, gaps } = await load(question, group, from, until, signal);
    if (signal.aborted) return;
    chart = { steps, query: question.query, from, until };
    setText("#history-note", [`From ${clockTime(from)} to ${clockTime(until)}: ${summaryOf(steps, question.reply?.unit ?? "")}`, ...gaps].join(" "));
    draw();
  } catch (error) {
    if (!signal.aborted) setText("#history-note", `✕ The record could not be read: ${/** @type {Error} */ (error).message}`);
  }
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
  const gaps = new Set();
  let unread = until;
  for (let page = 0; page < MOST_PAGES && unread > from; page++) {
    const search = new URLSearchParams({ standing: name, from_ms: `${from}`, until_ms: `${unread}`, limit: `${PAGE_REPLIES}` });
    /** @type {Replies} */
    const found = await getJSON(`v1/replies?${search}`, { signal: AbortSignal.any([signal, AbortSignal.timeout(TIMEOUT_MS)]) });
    // The page is whole only after this time.
    unread = Math.max(found.stopped_at_ms ?? 0, found.replies[PAGE_REPLIES - 1]?.at_ms ?? 0);
    for (const gap of gapsOf({ ...found, stopped_at_ms: 0 }, from)) gaps.add(gap);
    for (const record of found.replies) {
      // The search also finds an earlier question of that name.
      if (record.at_ms <= unread || record.question !== name || record.query !== query) continue;
      const result = record.groups ? record.groups.find(({ value }) => value === group) : record;
      if (!result) continue;
      const { low, high } = Number.isFinite(result.high - result.low) ? result : { low: -Infinity, high: Infinity };
      const end = Math.min(steps.at(-1)?.at ?? until, record.at_ms + every_ms + deadline_ms);
      steps.push({ at: record.at_ms, until: end, low, high, reason: result.status === "answer" ? undefined : record.reason });
    }
  }
  if (unread > from) gaps.add(`There are too many records to look back before ${clockTime(unread)}.`);
  return { steps: steps.reverse(), gaps };
}

/**
 * @param {Step[]} steps
 * @param {string} unit
 */
function summaryOf(steps, unit) {
  const answers = steps.filter(({ reason }) => !reason);
  const all = answers.reduce((hull, { low, high }) => ({ low: Math.min(hull.low, low), high: Math.max(hull.high, high) }), { low: Infinity, high: -Infinity });
  return `${counted(answers.length, "answer")}${answers.length > 0 ? ` within ${interval(all, unit)}` : ""}, and ${counted(steps.length - answers.length, "refusal")}.`;
}

function draw() {
  if (canvas.clientWidth === 0) return;
  const plot = new Plot(canvas, chart && chart.until - chart.from);
  if (!chart) return;
  drawSteps(plot, chart.steps, chart.query, chart.until);
  plot.clockAxis(chart.until);
}
