// One question on the board: its watch, its latest reply, and its last minute.
import { findAs, setText } from "./dom.js";
import { duration, interval, naturally, number, outcomeOf, someOf } from "./format.js";
import { WINDOW_MS } from "./plot.js";
import { watch } from "./watch.js";

const REPLY_EVERY_MS = 500;
// Explaining 48,000 sensors takes megabytes.
const EXPLAIN_EVERY_MS = 2000;
// A reader would not expect a sample to be older than this.
const OLD_SAMPLE_MS = 2000;

/** @type {Record<string, string>} */
const REASONS = {
  unreachable: "Some sensors cannot be reached.",
  too_slow: "Some sensors did not reply within the deadline.",
  no_quorum: "This server cannot reach a majority of the cluster.",
  overloaded: "The servers, or this token's budget, have no room.",
  no_server: "This page has lost its server, or had no reply in time. It keeps asking.",
};

export class Card {
  /** @type {Reply | undefined} only while it is current */
  reply;
  /** @type {Step[]} */
  steps = [];
  #mode = "";
  #watching = new AbortController();
  #ageMs = () => 0;
  #lastsMs = 0;

  /**
   * @param {Question} question
   * @param {{changed: () => void, choose: () => void, stop: () => void}} on
   */
  constructor(question, on) {
    this.question = question;
    this.changed = on.changed;
    this.element = /** @type {HTMLElement} */ (findAs("#card", HTMLTemplateElement).content.firstElementChild?.cloneNode(true));
    this.chooser = findAs(".asked", HTMLButtonElement, this.element);
    this.chooser.textContent = question.query;
    this.chooser.addEventListener("click", on.choose);
    const stop = findAs(".stop", HTMLButtonElement, this.element);
    stop.setAttribute("aria-label", `Stop ${question.query}`);
    stop.addEventListener("click", on.stop);
  }

  /** @param {"paused" | "plain" | "explained"} mode */
  run(mode) {
    if (mode === this.#mode) return;
    this.#mode = mode;
    this.#watching.abort();
    this.#watching = new AbortController();
    this.#show(undefined, "ASKING", "Waiting for the first reply.");
    if (mode === "paused") return;
    const [explain, { deadline_ms }] = [mode === "explained", this.question];
    const everyMs = explain ? EXPLAIN_EVERY_MS : REPLY_EVERY_MS;
    this.#lastsMs = Math.max(everyMs, deadline_ms) + deadline_ms;
    watch(this.question, { everyMs, explain, signal: this.#watching.signal }, (reply, ageMs) => {
      this.#ageMs = ageMs;
      this.#remember(reply);
      this.#show(reply, outcomeOf(overall(reply)), meaningOf(reply));
    }, (mistake) => this.#show(undefined, "✕ MISTAKE", mistake));
  }

  /** Also withdraws a reply once the next is overdue, as it is when the page has been frozen. */
  showAge() {
    if (this.reply && this.#ageMs() > this.#lastsMs) this.#show(undefined, "ASKING", "The last reply is too old to show.");
    const { accuracy, deadline_ms } = this.question;
    const terms = [accuracy && `within ${accuracy}`, `deadline ${number(deadline_ms)} ms`, this.reply && `asked ${duration(this.#ageMs())} ago`];
    const sampleAgeMs = this.reply?.sample_age_ms ?? 0;
    if (sampleAgeMs > OLD_SAMPLE_MS) terms.push(`oldest sample ${duration(sampleAgeMs)} old`);
    setText(".terms", terms.filter(Boolean).join(" · "), this.element);
  }

  /** @param {Reply} reply */
  #remember({ low, high, reason }) {
    const now = performance.now();
    const last = this.steps.at(-1);
    if (last) last.until = Math.min(last.until, now);
    this.steps = this.steps.filter((step) => now - step.until < WINDOW_MS);
    this.steps.push({ at: now, until: now + this.#lastsMs - this.#ageMs(), low, high, reason });
  }

  /**
   * @param {Reply | undefined} reply
   * @param {string} outcome
   * @param {string} meaning
   */
  #show(reply, outcome, meaning) {
    this.reply = reply;
    const { status, verdict } = reply ? overall(reply) : { status: "", verdict: undefined };
    this.element.dataset.state = status === "answer" ? verdict ?? "answer" : status;
    this.element.toggleAttribute("data-plain", reply?.status === "answer" && !reply.groups);
    setText(".outcome", outcome, this.element);
    setText(".bound", reply && Number.isFinite(reply.high - reply.low) ? interval(reply, reply.unit) : "No current value", this.element);
    setText(".meaning", meaning, this.element);
    this.showAge();
    this.changed();
  }
}

/**
 * A decision by groups is yes if any group is, whatever became of the others, and no if they all are.
 * @param {Reply} reply
 */
function overall({ status, verdict, groups = [] }) {
  if (groups.some((group) => group.verdict === "yes")) return { status: "answer", verdict: "yes" };
  return { status, verdict: verdict ?? groups[0]?.verdict };
}

/** @param {Reply} reply */
function meaningOf({ reason, reachable, groups, verdict, unit }) {
  const tally = groups ? `${tallyOf(groups)} ` : "";
  if (reason) {
    const rest = reachable?.sensors ? ` The other ${number(reachable.sensors)} give ${interval(reachable, unit)}.` : "";
    return tally + (REASONS[reason] ?? reason) + rest;
  }
  if (groups) return `${tally}Every group is inside this interval.`;
  return verdict ? "The true value is inside this interval, which settles the question." : "The true value is inside this interval.";
}

/** @param {Group[]} groups */
function tallyOf(groups) {
  const outcomes = groups.map(({ status, verdict }) => (status === "answer" ? verdict ?? "answered" : "refused"));
  const kinds = groups.some(({ verdict }) => verdict) ? ["yes", "no", "refused"] : ["answered", "refused"];
  const counts = kinds.map((kind) => `${number(outcomes.filter((outcome) => outcome === kind).length)} ${kind}`);
  const yes = groups.filter(({ verdict }) => verdict === "yes").map(({ value }) => value).sort(naturally);
  return `${yes.length > 0 ? `Yes for ${someOf(yes)}. ` : ""}${number(groups.length)} groups: ${counts.join(", ")}.`;
}
