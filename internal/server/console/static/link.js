// The board lives in the page's address, so a reload keeps it and a link shares it.

export const MAX_QUESTIONS = 12;
const USUAL_SPAN_MS = "3600000";
const VIEWS = ["live", "sensors", "alarms", "meters", "browse", "cluster", "wall"];

/** @typedef {{view: string, questions: Question[], chosen: number, leftOut: number, standing: string, group: string, span: string}} Place */

/** @returns {Place} */
export function readPlace() {
  const [view, ...rest] = location.hash.slice(1).split("?");
  const values = new URLSearchParams(rest.join("?"));
  const [accuracies, deadlines, ages, titles] = ["accuracy", "deadline_ms", "max_age_ms", "title"].map((name) => values.getAll(name));
  const ms = (/** @type {string | undefined} */ text) => Math.abs(Math.round(Number(text))) || undefined;
  const named = values.getAll("query")
    .map((query, i) => ({ query, accuracy: accuracies[i] ?? "", deadline_ms: ms(deadlines[i]) ?? 1000, max_age_ms: ms(ages[i]), title: titles[i] ?? "" }));
  const distinct = [...new Map(named.map((question) => [keyOf(question), question])).values()];
  const questions = distinct.slice(0, MAX_QUESTIONS);
  const chosen = Number(values.get("chosen"));
  return {
    view: VIEWS.includes(view) ? view : VIEWS[0], questions, chosen: chosen in questions ? chosen : 0, leftOut: distinct.length - questions.length,
    standing: values.get("standing") ?? "", group: values.get("group") ?? "", span: values.get("span_ms") ?? USUAL_SPAN_MS,
  };
}

/** @param {Place} place */
export function hashOf({ view, questions, chosen, standing, group, span }) {
  const values = new URLSearchParams(questions.flatMap(({ query, accuracy, deadline_ms }) =>
    [["query", query], ["accuracy", accuracy], ["deadline_ms", `${deadline_ms}`]]));
  if (questions.some(({ max_age_ms }) => max_age_ms)) for (const { max_age_ms = 0 } of questions) values.append("max_age_ms", `${max_age_ms}`);
  if (questions.some(({ title }) => title)) for (const { title } of questions) values.append("title", title);
  if (chosen > 0) values.set("chosen", `${chosen}`);
  if (standing) values.set("standing", standing);
  if (group) values.set("group", group);
  if (span !== USUAL_SPAN_MS) values.set("span_ms", span);
  return values.size > 0 ? `#${view}?${values}` : `#${view}`;
}

/** @param {Partial<Place>} change */
export function go(change) {
  location.hash = hashOf({ ...readPlace(), ...change });
}

/** @param {Question} question */
export function keyOf({ query, accuracy, deadline_ms, max_age_ms = 0 }) {
  return JSON.stringify([query, accuracy, deadline_ms, max_age_ms]);
}
