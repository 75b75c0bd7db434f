// One question on the board: its watch, its latest reply, and its last minute.
import { contain } from "./contain.js";
import { causesOf } from "./blame.js";
import { findAs, make, setText } from "./dom.js";
import { explain } from "./explain.js";
import { figuresOf, lowestFirst } from "./figures.js";
import { ageOf, counted, groupName, MOST_NAMED, naturally, number, others, outcomeOf, REASONS, someOf } from "./format.js";
import { sleep } from "./http.js";
import { WINDOW_MS } from "./plot.js";
import { isRanking } from "./syntax.js";
import { watch } from "./watch.js";

const REPLY_EVERY_MS = 500;
// Explaining 48,000 sensors takes megabytes.
const EXPLAIN_EVERY_MS = 2000;
/** In characters, at the full size of a wall's text. */
const ROOM_FOR_QUERY = 60;

export class Card {
  /** @type {Reply | undefined} only while it is current */
  reply;
  /** @type {Step[]} */
  steps = [];
  /** @type {Explained | undefined} only while it is current */
  explained;
  /** How many the question had, when that was last known. */
  sensors = 0;
  /** @type {AbortController | undefined} */
  #watching;
  /** @type {AbortController | undefined} */
  #explaining;
  #ageMs = () => 0;
  #lastsMs = 0;

  /**
   * @param {Question} question
   * @param {{changed: () => void, choose: () => void, edit: () => void, stop: () => void, mistaken: (message: string) => void}} on
   */
  constructor(question, on) {
    this.question = question;
    this.changed = on.changed;
    this.mistaken = on.mistaken;
    this.element = /** @type {HTMLElement} */ (findAs("#card", HTMLTemplateElement).content.firstElementChild?.cloneNode(true));
    this.chooser = findAs(".asked", HTMLButtonElement, this.element);
    setText(".query", question.query, this.element);
    // A wall shrinks a long question to fit.
    this.element.style.setProperty("--shrink", `${Math.min(1, Math.sqrt(ROOM_FOR_QUERY / question.query.length))}`);
    const edit = findAs(".edit", HTMLButtonElement, this.element);
    edit.setAttribute("aria-label", `Edit ${question.query}`);
    edit.addEventListener("click", on.edit);
    const stop = findAs(".stop", HTMLButtonElement, this.element);
    stop.setAttribute("aria-label", `Stop ${question.query}`);
    // The second click of a double one lands on the card that has moved into this place.
    stop.addEventListener("click", ({ detail }) => detail > 1 || on.stop());
    this.element.addEventListener("click", ({ target, detail }) => target === stop || detail > 1 || on.choose());
  }

  /** @param {string} title */
  entitle(title) {
    this.question = { ...this.question, title };
    setText(".name", title, this.element);
  }

  /** @param {"paused" | "plain" | "explained"} mode */
  run(mode) {
    this.#watching = switched(this.#watching, mode !== "paused", (signal) => this.#watch(signal));
    this.#explaining = switched(this.#explaining, mode === "explained", (signal) => this.#explain(signal));
    if (mode !== "explained") this.explained = undefined;
    if (mode === "paused") this.#show(undefined, "ASKING", "Waiting for the first reply.");
  }

  /** @param {AbortSignal} signal */
  #watch(signal) {
    this.#show(undefined, "ASKING", "Waiting for the first reply.");
    watch(this.question, { everyMs: REPLY_EVERY_MS, signal }, (reply, ageMs) => {
      this.#ageMs = ageMs;
      // The next is asked when it is due, or now, and is given a little time to wait for a connection.
      this.#lastsMs = Math.max(REPLY_EVERY_MS, ageMs()) + this.question.deadline_ms + REPLY_EVERY_MS;
      this.sensors = reply.sensors || this.sensors;
      this.#remember(reply);
      this.#show(reply, outcomeOf(overall(reply)), meaningOf(this.question.query, reply));
    }, (mistake) => {
      this.#show(undefined, "✕ MISTAKE", mistake);
      this.mistaken(mistake);
    });
  }

  /** @param {AbortSignal} signal */
  async #explain(signal) {
    while (!signal.aborted) {
      const explained = this.reply?.sensors ? await explain(this, signal).catch(() => undefined) : undefined;
      if (signal.aborted) return;
      await contain(() => this.#showExplained(this.reply?.sensors ? explained : undefined), () => this.#showExplained(undefined));
      await sleep(explained ? EXPLAIN_EVERY_MS - explained.ageMs() : REPLY_EVERY_MS);
    }
  }

  /** @param {Card["explained"]} explained */
  #showExplained(explained) {
    this.explained = explained;
    this.showAge();
    this.changed();
  }

  /** Also withdraws a reply once the next is overdue, as it is when the page has been frozen. */
  showAge() {
    if (this.reply && this.#ageMs() > this.#lastsMs) this.#show(undefined, "ASKING", "The last reply is too old to show.");
    if (this.explained && this.explained.ageMs() > EXPLAIN_EVERY_MS + this.explained.timeoutMs) {
      this.explained = undefined;
      this.changed();
    }
    const { accuracy, deadline_ms, max_age_ms } = this.question;
    const terms = [
      accuracy && `within ${accuracy}`, `deadline ${number(deadline_ms)} ms`, max_age_ms && `age up to ${number(max_age_ms / 1000)} s`,
      this.reply && ageOf(this.reply, this.#ageMs()),
    ];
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
    if (!reply?.sensors) this.explained = undefined;
    const { status, verdict } = reply ? overall(reply) : { status: "", verdict: undefined };
    this.element.dataset.state = status === "answer" ? verdict ?? "answer" : status;
    this.element.toggleAttribute("data-plain", reply?.status === "answer" && !reply.groups && !reply.listed);
    setText(".outcome", outcome, this.element);
    const [first, ...rest] = figuresOf(this.question.query, reply);
    setText(".whose", first.name, this.element);
    setText(".bound", first.text, this.element);
    findAs(".more", HTMLElement, this.element).replaceChildren(...rest.map(({ name, text }) => make("li", make("span", name), make("b", text))));
    setText(".meaning", meaning, this.element);
    this.showAge();
    this.changed();
  }
}

/**
 * Starts or ends some work, unless it is as wanted already.
 * @param {AbortController | undefined} running
 * @param {boolean} wanted
 * @param {(signal: AbortSignal) => void} start
 */
function switched(running, wanted, start) {
  if (!wanted) return void running?.abort();
  if (running) return running;
  const started = new AbortController();
  start(started.signal);
  return started;
}

/**
 * A decision by groups is yes if any group is, whatever became of the others, and no if they all are.
 * @param {Reply} reply
 */
function overall({ status, verdict, groups = [] }) {
  if (groups.some((group) => group.verdict === "yes")) return { status: "answer", verdict: "yes" };
  return { status, verdict: verdict ?? groups[0]?.verdict };
}

/**
 * @param {string} query
 * @param {Reply} reply
 */
function meaningOf(query, reply) {
  const { reason, reachable, groups, verdict, unit, blocked_stations = [] } = reply;
  const tally = groups ? `${tallyOf(groups)} ` : "";
  if (reason) {
    // A wall has room for two lines, so the most useful comes first.
    const where = blocked_stations.length > 0 ? `Blocked at ${someOf(blocked_stations.map(({ station }) => station), (reply.blockers?.length ?? 0) >= MOST_NAMED)}. ` : "";
    const doubt = isRanking(query) && !verdict ? "The true ranking may differ. " : "";
    const cause = causesOf(reply).at(0);
    const rest = reachable?.sensors && !doubt ? ` ${others(reachable, unit)}.` : "";
    return doubt + (overall(reply).verdict === "yes" ? tally + where : where + tally) + (cause ? `${cause}.` : REASONS[reason] ?? reason) + rest;
  }
  const order = `${lowestFirst(query) ? "lowest" : "highest"} first`;
  if (groups) return groups[0]?.verdict ? tally.trim() : `${counted(groups.length, "group")}, ${order}.`;
  if (reply.listed && !isRanking(query)) return namesOf(reply);
  if (reply.listed && !verdict) return `${counted(reply.listed.length, "sensor")}, ${order}.`;
  return verdict ? "The true value is inside this interval, which settles the question." : "The true value is inside this interval.";
}

/** @param {Reply} reply of a min or a max */
function namesOf({ listed = [], certain = [], possible = [] }) {
  const ids = listed.map(({ id }) => id);
  if (certain.length > 0) return `It is at ${someOf(certain)}.`;
  return `It is at ${possible.length > 1 ? "one of " : ""}${someOf(ids, ids.length < possible.length)}.`;
}

/** @param {Group[]} groups */
function tallyOf(groups) {
  const outcomes = groups.map(({ status, verdict }) => (status === "answer" ? verdict ?? "answered" : "refused"));
  const kinds = groups.some(({ verdict }) => verdict) ? ["yes", "no", "refused"] : ["answered", "refused"];
  const counts = kinds.map((kind) => `${number(outcomes.filter((outcome) => outcome === kind).length)} ${kind}`);
  const yes = groups.filter(({ verdict }) => verdict === "yes").map(({ value }) => groupName(value)).sort(naturally);
  return `${yes.length > 0 ? `Yes for ${someOf(yes)}. ` : ""}${counted(groups.length, "group")}: ${counts.join(", ")}.`;
}
