# The history had gaps that it did not admit

Found by the third check of the operator's tools, as three finds.

- **One failed read at a start hid a sound segment for good.** The summary that a crash had left unwritten was made from no blocks, and every search trusted it.
  Now nothing is written after a failed read. Each search tries the file itself, and says `damaged` if it fails too. An empty summary that is already on a disk is made again.
- **Replies lost to a full disk left no trace in a search, yet `refusals` counted them.** They were counted before the write, and an empty file read as whole.
  Now they are counted after it, and a loss becomes a segment with no blocks, whose span is the time lost. An empty file fits on a full disk, and its time of change ends the gap if its summary does not fit.
- **A removed server's replies vanished unannounced.** Only today's members were asked. The registry now notes the time before each removal, and `kept_from_ms` is no earlier.
  Removals by an earlier build are not known.

The same mistake was in four more places: records dropped behind a slow disk, a torn end (which only searches of the time before it called damaged, and no sum did),
a server with no record yet or with `--record-mib 0`, and a folder that could not be listed. That last now stops the start, since new segments would have been appended to old ones.
Two leads are closed too: a look-up now gives up on a write that hangs, and the number of a summary with no segment is not used again.

Tests: internal/server/record/gaps_test.go, and `TestTheHistoryDoesNotClaimTheTimeOfARemovedServer`.

Cost: a removal makes one more change in the registry. Files keep their format. A look-up by id needs both servers to be of this build.

Considered and dropped: marking a gap with an empty block, which cannot be written while the disk is full.
