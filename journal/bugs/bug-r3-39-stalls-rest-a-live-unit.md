# A serial line's stalls rested a live unit

**Found by** the search of faulty serial lines, at seed 930091.

**How it showed.** Only 388 of 800 reads gave a value. Live units went unasked for up to a minute.

**Cause.** A unit rests if it fails twice with another's answer between. One long stall of the line fails every unit, so two stalls close together looked like a death.

**Fix.** For 15 s after its last answer, a unit's silence does not count if another unit has replied late within a minute (`mayBeHeldUp`).

**Test.** `TestStallsOfALineRestNoLiveUnit` now gets 669 values. Over the seeds 930000 to 930199, the least rose from 388 to 666, and the median from 637 to 706.

**Cost.** On such a line, a unit that really dies takes a wait from each round for 15 s.

**Left.** Losses with no late reply still bring a rest. `TestKnownBugLiveUnitRestsOnAVeryFaultyLine` now shows that form.

## One late reply let a dead unit starve its line

The tester of that fix found its cost too high. After one late reply, a dead unit with three blocks left a sound neighbour 54 to 68% of its answers, against 82 to 87%.

One late reply excused any number of silences. Each now excuses one. In `TestLateReplyDoesNotPutOffTheRestOfAUnitThatDies`, the dead unit was awaited 15 times before, and at most 6 now, against 5 with no late reply.
Over the same 200 seeds, the least is now 572 and the median 692.
