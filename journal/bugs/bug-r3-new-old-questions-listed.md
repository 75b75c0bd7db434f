# A paused server listed old standing questions as current

**Found by** reading the code, while backups and exports were given their round trip.

**Cause.** `GET /v1/questions` trusted the server's readiness, which may be from before a pause that its clock did not count.

**Fix.** The list waits until the server has every change that a majority has. It needs no leader, and `allow_stale` still gives a list that may be behind.

**Test.** `TestQuestionsAreListedOnlyIfAMajorityHasNothingNewer`, which was seen to fail first.

**Cost.** One round trip, which requests share. The list is refused if a stored change takes over a second to apply.

**One question.** `GET /v1/questions/NAME` at first made that round trip only for a name that it lacked, and so could show a removed question. It now shares the list's rule, and its cost.
See `TestQuestionIsNotShownIfAMajorityHasRemovedIt`, which failed first.

**What failed.** The first fix also waited for changes that were stored but undecided, as a backup does. A tester of the operator's tools showed that, with one server down and a full disk,
one failed change then hid every alarm from the console (`waiting-change-hides-the-alarms`). The list now waits only for what a majority has applied. The row "unsettled" of that test failed before.
