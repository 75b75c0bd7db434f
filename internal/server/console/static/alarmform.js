// Adds, edits and removes standing questions.
import { renewAlarms } from "./alarms.js";
import { change, ChangeDialog, confirmation, report } from "./change.js";
import { find, findAs } from "./dom.js";
import { Mistake } from "./http.js";

/** The servers set these, and an operator loses an alarm that an administrator edits. All else is kept through an edit, whether or not the form shows it. */
const STATE_FIELDS = ["edition", "owner", "server", "parts", "reply", "problem", "age_ms", "acknowledged"];

/** @type {Record<string, string>} */
const CAPTIONS = { every_ms: "Ask every", for_ms: "Raise after", deadline_ms: "Deadline", clear_margin: "Clear this far inside the limit" };

const form = new ChangeDialog("#alarm-form");
const severity = findAs("select", HTMLSelectElement, form.form);
const labels = findAs("textarea", HTMLTextAreaElement, form.form);

find("#add-alarm").addEventListener("click", addAlarm);

/**
 * Every change names the edition that was on show, and the leader refuses it if the question has another by then.
 * @param {{name: string, edition: string}} question
 */
export function pathOf({ name, edition }, operation = "") {
  return `v1/questions/${encodeURIComponent(name)}${operation}?if_edition=${edition}`;
}

/** @param {Standing} question */
function settingsOf(question) {
  return Object.fromEntries(Object.entries(question).filter(([field]) => !STATE_FIELDS.includes(field)));
}

/**
 * The table is renewed before the form closes, so that the next edit starts from this one.
 * @param {{name: string, edition: string}} seen
 * @param {object} settings
 */
async function save(seen, settings) {
  const changed = await change("PUT", pathOf(seen), settings).catch((error) => {
    throw error instanceof Mistake ? Object.assign(error, { message: inFormsWords(error.message) }) : error;
  });
  await renewAlarms();
  return changed;
}

/** @param {string} complaint names the fields as a script gives them, and their times in milliseconds */
function inFormsWords(complaint) {
  if (complaint.startsWith("accuracy is required")) return 'the question needs a limit, as in sum(load) > 400, or else an "Accuracy".';
  const time = /^(?:an operator's question needs an )?(every|for|deadline)_ms (?:must|of)/.exec(complaint);
  const text = time ? complaint.replace(/\b\d+\b/g, (ms) => `${Number(ms) / 1000} s`) : complaint;
  return text.replace(/\b(every_ms|for_ms|deadline_ms|clear_margin)\b/g, (field) => `"${CAPTIONS[field]}"`);
}

function addAlarm() {
  form.open({ title: "Add an alarm", note: "The servers repeat its question, whether or not this page is open.", action: "Add" }, async () => {
    const name = form.field("name").value.trim();
    report(`Added ${name}`, await save({ name, edition: "none" }, typed(undefined)));
  });
  form.field("name").readOnly = false;
}

/** @param {Standing} question */
export function editAlarm(question) {
  const { name } = question;
  form.open({ title: `Edit ${name}`, note: "An edit does not itself clear an alarm that is raised.", action: "Save" }, async () => {
    report(`Saved ${name}`, await save(question, { ...settingsOf(question), ...typed(question) }));
  });
  form.field("name").readOnly = true;
  const shown = {
    name, query: question.query, accuracy: question.accuracy ?? "", margin: question.clear_margin ?? 0,
    for: (question.for_ms ?? 0) / 1000, every: question.every_ms / 1000, deadline: question.deadline_ms / 1000,
  };
  for (const [field, value] of Object.entries(shown)) form.field(field).value = `${value}`;
  form.field("skip").checked = Boolean(question.skip_out_of_service);
  form.field("each").checked = Boolean(question.each);
  severity.value = question.severity ?? "critical";
  labels.value = Object.entries(question.labels ?? {}).map((pair) => pair.join("=")).join("\n");
  form.field("query").focus();
}

/** @param {Standing | undefined} before */
function typed(before) {
  const ms = (/** @type {string} */ field) => Math.round(1000 * Number(form.field(field).value));
  return {
    query: form.field("query").value.trim(), accuracy: form.field("accuracy").value.trim() || undefined,
    for_ms: ms("for"), every_ms: ms("every"), deadline_ms: ms("deadline"), skip_out_of_service: form.field("skip").checked,
    // These are left out unless they are used, since a site that is being upgraded refuses them. No severity means critical.
    severity: severity.value === "critical" && before?.severity !== "critical" ? undefined : severity.value,
    clear_margin: Number(form.field("margin").value) || undefined, each: form.field("each").checked || undefined, labels: typedLabels(before?.labels ?? {}),
  };
}

/** @param {Record<string, string>} before keeps its spaces, in each line that is left alone */
function typedLabels(before) {
  const pairs = labels.value.split("\n").filter((line) => line.trim()).map((line) => {
    const [name, ...value] = line.split("=");
    if (value.length === 0) throw new Mistake(`the label "${line.trim()}" needs a name and a value, as in desk=north.`);
    return [name.trim(), before[name] === value.join("=") ? before[name] : value.join("=").trim()];
  });
  const twice = pairs.find(([name], i) => pairs.findIndex(([other]) => other === name) < i);
  if (twice) throw new Mistake(`the label "${twice[0]}" is given twice.`);
  return pairs.length > 0 ? Object.fromEntries(pairs) : undefined;
}

/** @param {Standing} question */
export function removeAlarm(question) {
  const { name, query } = question;
  confirmation.open({ title: `Remove ${name}?`, note: `The servers will stop asking ${query}, and any alarm that it has raised will end.`, action: "Remove" },
    async () => report(`Removed ${name}`, await change("DELETE", pathOf(question))));
}
