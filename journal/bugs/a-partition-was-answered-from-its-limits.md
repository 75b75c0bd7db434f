# A partition was answered from its limits, or called lost, before it could speak

The check of a record against every promise found it, in three forms.

- With no fault, a divided site answered `count(load > 2000)` as exactly 0, 30 ms after an edit added a meter that read 5,000. Its declared limit was 1,000.
- Between centres 250 ms apart, with one server down, a max was answered from those limits after 0.26 s of 5.
- There, one short query had a sound partition counted as unreachable at any time from 5 s later. That gave a wrong no.

## Cause

A round waits for each partition's first report, unless the partition is hopeless, which means that no replica can speak just now. That is so for a moment after an edit. Only verdicts were withheld then, although the manual has an interval wait for half its deadline.

Round trips also counted as 40 ms at most. So each distant replica was passed over before it could have answered, and every round found the partition hopeless. A short round closed with no report, and the next counted its 5 s from there.

## Fix

A round that limits alone would settle waits for a hopeless partition until it is lost, or half the deadline has gone. A known round trip counts in full.

## Cost

For the first 5 s after a partition is lost, such intervals take half their deadline. Between distant centres, a dead replica that still beats is passed over one real round trip later.

## Tests

`TestIntervalByLimitsWaitsHalfItsDeadlineForAPartition` and `TestDistantReplicaIsNotPassedOverBeforeItCouldAnswer` failed before. The tester's three cases hold on real processes.
Our first test of the third form passed on the old code: a simulated replica reports before the round's close arrives.

## What is left

A partition that is hopeless at two moments over 5 s apart, with no query between them, is taken to have been silent throughout. Letting that lapse would keep a rare caller with a short deadline from ever being told `unreachable`. This was only read in the code.
