# `--changes-only` hid a skipped sensor

**Found by** the check of the clients. A watched decision with `skip_out_of_service` went on showing its old "no" after a meter had left the sum.

**Cause.** `Reply.Covers` compared three of the four lists that a watcher prints. It now compares `Skipped` too, for the command and for `GET /v1/watch`.

**Test.** `TestWhatCountsAsAChange`.
