# After limits were narrowed or restored, a reading that replies had shown was denied

**Found by** the checks of the open leads and of what this journal admits. A meter was last shown at 300 and its station was away. Its max was lowered to 200, and "is it over 250?" was answered `no`.

**Cause.** New limits were compared only with a sensor's current evidence, in the store that took the edit on. So each of these hid the reading: an earlier edit, a bad reading, a station's restart, a move to another partition, the first split, and a partition with no majority.
A restore had a gap of its own, since the servers agree on its inventory and on its breaches apart.

**Fix.** The rule is that where a sensor last was outlives its evidence. It is kept in one field, through all of those, new generations and copies. A band that holds the reading does not replace it.

- Each replica judges a new inventory as soon as it is built, whether or not it has a majority. What it finds goes to the site's node as an unlogged breach.
- A server tells the others that it has built an inventory only after that, and on the same connection. So stand-ins and new partitions have the breach when the version comes into force. A partition that has stalled holds this up for at most 500 ms.
- A sensor that moves takes a trace of its last reading and its silence to the new partition. That also keeps a dead meter `unreachable` across a move.
- A restore's breaches count as unlogged from when its inventory is in force.

**Wrong guesses.** The first fix for restores read the ledger from the registry as the inventory came into force. But the registry shows a change only after that, so it must hand the ledger over with the inventory.
The first traces were taken only by a sensor with no history. The search then found a sensor that moved away and back, and kept the older of two traces.
A deeper run then found a sensor that moved to a partition which was lost, or had yet to start, and was narrowed there. So the site's node also judges each edit by the traces of the last 30 s.

**Tests.** `TestNarrowedLimitsAreJudgedByTheLastReadingWhateverCameBetween`, `TestBreachesThatComeWithAnInventoryAreInForceWithIt`, and the [search of false limits](searching-false-limits.md).

**Cost.** 24 bytes for each sensor. An edit of a divided site takes about one beat longer, and looks up each sensor of a changed station twice.

**Left open at first.** A reading inside the limits is kept only in memory. If every server that holds it restarts, and the limits are narrowed before its station is back, it is denied. Storing it would mean logging every reading.
So it is if the sensor moved over 30 s ago, to a partition that has been lost ever since.
If over 2,000 sensors moved at once, only the servers in both partitions had their traces, as the tester of the core suspected. A partition's replicas now ask each other for theirs after an edit. `TestLastReadingsOfALargeMoveReachEveryReplica` shows that.
But with over five servers, a partition may share none with the one that it takes sensors from. That was [mended later](#a-large-move-between-partitions-that-share-no-server).

## After a restart of all the servers

The case `full-restart-denies-a-narrowed-reading` kills them just after a reply. Saving readings now and then could not have cured it, and saving each before it is shown would put a disk in every reply's way.

**Fix.** A server that starts admits that it may have forgotten a reading anywhere within each sensor's limits, unless the site is in its first generation.
An edit that cuts into those limits, of a sensor that has not been heard since, is taken to leave out its last reading. That is an ordinary stretch in the log, so it needs no level, and the sensor's next value ends it.

**Wrong guess.** The first version kept the limits from just before the edit. A typo that widened them could then not be undone, as 14 seeds of `TestBreachThatWasShownIsNeverForgotten` showed.

**Test.** `TestLimitsThatAreNarrowedAfterARestartWaitForAnUnheardSensor`, and that case.

**Cost.** 16 bytes for each sensor. A sensor that has been dead since a restart cannot be narrowed, and is named as out of range until it gives a value. An on-demand one that has not been read since gets one read.

**Still open.** A site that is rebuilt on empty disks is in its first generation again. A jump across a restart of the servers and the station together is not seen.

## A server that was away kept an old last reading

**Found by** seed 9401119 of the search of false limits. A replica was cut off through three edits. It caught up on the frames before it had their inventory, so it skipped a reading of 120, and the sensor then read badly.
Its two peers were cut off next, and it judged a max of 100 by its own last reading, of 80.

**Fix.** A server that takes an inventory while it is catching up asks its peers for their traces a second later. Those replace each last reading that no frame has borne out since. A copy does the same.

**Wrong guess.** We first mended only the copy, which had that gap too, as `TestCopyReplacesALastReadingFromBeforeItsServerWasAway` shows. But this replica had made none.

## A move to a partition that stays lost

**Cause.** A replica with no majority takes no inventory, so it could not adopt the traces of the sensors that moved to it. The site's node dropped those after 30 s.
The reading was then denied, even if the partition had come back before the limits were narrowed.

**Fix.** A server keeps the traces for each of its partitions until that is ready, and uses the newest inventory. Its site's node goes on judging edits by them.

**Test.** `TestLastReadingWaitsForAPartitionThatIsLost`.

**Still open, by reading.** No server keeps them if the partition has lost all three of its own, which a site of seven can outlive. A trace also does not follow a sensor that moves on before the partition is back.

## A narrowed limit froze a rising value

**Found by** the tester of the core. An on-demand meter was shown at 669, and rose within its rate. Its max was narrowed to 500, and until its next read, replies gave 0 to 669 while it was above 718.

**Cause.** A live value that was read outside its limits was widened by its rate, but one that new limits left out was not.

**Fix.** Both now go through `carriedOutwards`, also after a move. The reading's age is that of its anchor. A sensor whose rate is distrusted, or has just been edited, may have none, and then gets only the usual two periods and 5 s.

**Test.** `TestNarrowedLimitAllowsForALiveValueToHaveMovedOn`. The case `narrowed-limit-freezes-a-rising-value` failed 2 runs of 4 before, and none of 6 after.

**Not fixed.** That tester's `edit-unbounds-a-stored-reading` shows that an edit of a neighbour opens a stored reading's bound for one commit. The edit brings a snapshot, which cannot say that no value inside the limits came before it.
So the excursion is logged afresh, in case the old one's end is on its way. `takeBack` might keep the sensor's side if its report number is unchanged, but a value in a row has no number.

We built that later. The case went from 55 unbounded replies in 12 edits to none, in one run of each, and the searches of breaches and false limits passed with `-seed 13600000 -seeds 600`.
It was not kept, since we could not prove that an unchanged number rules out a value inside the limits, and no tester had tried it. A slip would trade a refusal of one commit for a reading that is shown and then forgotten.

## Two attempts for a rebuild

A rebuilt site whose station is away cannot be told from a new one, so both must be treated alike.

- Admitting forgotten readings in the first generation too did not cure `rebuild-denies-a-narrowed-reading`.
- Admitting them also for each sensor that an inventory adds did, in 3 runs of 3.

Neither was kept. With the second, no sensor can be narrowed before its first value. So correcting a limit during commissioning would name a sound meter as out of range, and leave the old limit in force until it is wired.
A state that keeps the old limits without naming the sensor might be bearable, but the log would need a new kind of entry.

## A large move between partitions that share no server

**Found by** reading, and shown by the fixer on seven real servers. An edit swapped 2,399 meters each way while their stations were lost. One that had read 700 was narrowed to 400 after 35 s, and `max > 500` was `no`.

**Cause.** Of over 2,000 traces, only the silent sensors' were told to the other servers. The rest relied on a server that held both partitions.

**Fix.** If there is none, each server of the old partition sends them to those of the new one, once that is placed. It uses the message of small moves, so it needs no level.

**Test.** `TestLastReadingsOfALargeMoveReachAPartitionOnOtherServers`, whose two forms both failed before. The real servers then gave 0 to 700.

**Cost.** After such a move, a server sends up to 4,096 traces to three others in each 80 ms. They keep each sender's copies for 30 s. A site of up to five servers sends nothing more, and nor does a first split.

**Still open, by reading.** The parts are not acknowledged. So they are lost if none of the new partition's servers hears any of the old one's just then, or if the site's generation changes first.
Nothing is sent if the partitions share a server, even if that one is down.

## Seed 9410633 was the judge's mistake

A fed sensor read 80, and a reply at 3.02 s gave its band of 79.5 to 80.5. It then read 20.375, was moved and narrowed to 60, and became 80.5 at 4 s.
The judge took the band's end for a showing of that later value, so it faulted a reply that trusted the 60. But a list of all frames shows that no station ever told of it.

The judge looks one second ahead, to allow for drift. It now counts a value of that second only if some station told of it. The seed is in `TestSeedsThatOnceDeniedAReading`.
