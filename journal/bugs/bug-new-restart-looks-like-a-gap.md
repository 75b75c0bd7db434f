# After a restart, the history suggested a gap where there was none

**Found by** a reader who compared the manual with the running product. The first fix held only until a restart.

**How it showed.** `history`, `costs` and `refusals` said that not every record reached back, up to the first reply of the server that began to reply last, or up to the restart of one that had made none.

**Cause.** Nothing on the disk said when recording began, so a server vouched only from its oldest record or its latest start.

**Fix.** The first start writes its time to `replies/began`. A start with `--record-mib 0` removes it. Earlier releases ignore the file.

**Test.** `TestARestartIsNoGap`.

**Left.** An earlier release's folder does not say when it began, so it still counts from its oldest record.
