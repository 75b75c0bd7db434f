# The record of replies hid three gaps

**Found by** the last check of the operator's tools.

**How it showed.** A search found none of a time's replies, and said neither `damaged` nor a later `kept_from_ms`:
after a disk hung for 10 s and the server was killed, after old files were deleted under a running server, and after a spell of `--record-mib 0`.

**Cause.** Nothing on disk told a start that had written all its replies from one that had not. A file that was missing was taken for one just deleted for its age.

**Fix.** Each start leaves the empty file `unfinished` until its last reply is written, and one that records nothing leaves it for good.
The next start that finds it makes a gap from the last record until now. A missing file counts as damage.

**Tests.** `TestAStartThatLeftRepliesUnwrittenIsAGap` and `TestAFileThatIsDeletedUnderARunningServerIsAGap`.

**Cost.** A look that covers any crash says `damaged`, even if the server was idle and lost nothing. So may a search whose oldest file is deleted for its age just as it gets there.

**Not covered.** Files that are deleted by hand from the middle of the record are forgotten at the next start. Numbers are also skipped in ordinary use, so a missing one shows nothing.
