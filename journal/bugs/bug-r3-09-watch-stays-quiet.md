# A watch for changes left an old ranking on show

**Found by** the check of the clients (`ranking-watch-stays-quiet`), and by the check of questions. With `--list --changes-only`, the highest load rose from 300 to 490 kW and nothing was printed.

**Cause.** `Reply.Covers` ignored `listed` whenever `certain` or `possible` was set. It also ignored labels, blockers and the counts of sensors.

**Fix.** The rule is that all which the last reply shows must still be true. So every list is compared, with its values and labels, and so are the blockers and the counts.
Telling `Covers` whether the question ranks would have kept listed counts quiet, but they print values too, and those went stale in the same way.

**Test.** Five new rows of `TestWhatCountsAsAChange` fail on 8a76d5be. The command and `GET /v1/watch` share the function.

**Cost.** A watch with `--list` prints more often.
