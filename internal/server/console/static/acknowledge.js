// Records that an operator has seen a hold. The request names the holds that were on show, so it never takes in a later one.
import { pathOf } from "./alarmform.js";
import { partName, since } from "./alarmrows.js";
import { change, ChangeDialog, report } from "./change.js";
import { find, setText } from "./dom.js";
import { counted, someOf } from "./format.js";

const form = new ChangeDialog("#acknowledge");

/** @param {Part} part */
export function awaitsAcknowledgement({ hold, acknowledged }) {
  return Boolean(hold) && !acknowledged;
}

/** @param {Part} part */
function keyOf({ group, sensor }) {
  return group ?? sensor ?? "";
}

/** @param {import("./alarmrows.js").Row} row */
export function acknowledge(row) {
  const { question: { name, parts }, part } = row;
  const waiting = parts.filter(awaitsAcknowledgement);
  const note = `It has been raised ${since(row)}. Your name is recorded, and the alarm stays raised until it clears.`;
  form.open({ title: `Acknowledge ${row.name}?`, note, action: "Acknowledge" }, async () => {
    const seen = form.field("all").checked ? { holds: [...new Set(waiting.map(({ hold }) => hold))] } : { group: part.group, sensor: part.sensor, holds: [part.hold] };
    const changed = await change("POST", pathOf(row.question, "/acknowledge"), seen);
    const done = new Set(changed.alarms?.map(keyOf));
    const meant = [part, ...(form.field("all").checked ? waiting.filter((other) => other !== part) : [])];
    const skipped = meant.filter((one) => !done.has(keyOf(one))).map(partName);
    report(`Acknowledged ${counted(done.size, "alarm")} of ${name}`, changed, skipped.length > 0 ? `Skipped, since they ended or began again: ${someOf(skipped)}.` : "");
  });
  // A request cannot name the part that has no name, so that one goes with all that were raised with it.
  form.field("all").checked = form.field("all").disabled = !part.group && !part.sensor && waiting.filter(({ hold }) => hold === part.hold).length > 1;
  find("#acknowledge label").hidden = waiting.length < 2;
  setText("#acknowledge label span", `Also the ${counted(waiting.length - 1, "other alarm")} of ${name}`);
}
