# A form or an export undid someone else's change

**Found by** the check of the known issues, the check of the console, and the follower of leads.

**How it showed.** Two people saved one alarm 300 ms apart, and both were told "Saved". Remove and Acknowledge acted on an alarm that had
been edited since their dialogs opened. A second reason replaced the first on a meter. An old export of groups put a lowered capacity back.

**Cause.** Only files of sensors said what their author had seen. The console's edit compared in the browser, before it sent the change.

**Fix.** The leader checks a condition in `checkStep`, which every change passes.

- A question has an `edition`, which is a digest of its settings. A change or an acknowledgement may give it as `if_edition`.
- A mark may give `seen_version`, which is checked against the history of edits. Comparing reasons would have missed a meter that was put back and taken out for the same reason.
- An export of groups has a digest of its numbers in its heading. The leader takes its recent edits back until it reaches that digest, and refuses to change a number that differs since.
  A version would not have done: the file is also for other sites, and an older server keeps no such edits. With a digest, a gap can only refuse a file.

A request that changes nothing is not checked, so it can be repeated. The console's own look-ups are gone.

**Cost.** While an older server leads, it refuses the conditions, and the console says to use the command. An export of groups has one more column, which is empty.
A copy that would replace another site's numbers now needs `--if-version`.

**Tests.** `conditions_test.go` in server/admin, and two tests in the console's `operate.test.js`.
