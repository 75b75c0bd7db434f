# Requests within the stated limits exhausted a server's memory

**Who found it.** The check under stress, with each server held to the memory that the manual gives its site.

**Cause.** Limits and charges counted things, such as queries, labels and members, whose size a caller can choose.

| how it showed | fix | test |
| --- | --- | --- |
| A moving threshold `by (id)` took a server that was never asked from 90 to 1,737 MiB. | All counts share one budget of thresholds. When it is full, the count that wants more forgets its older half. | `TestMovingThresholdOverManyGroupsTakesBoundedMemory` |
| 2,500 waiting counts, each with a table of 1.6 MB, killed a server. | A question and its selection are charged by their bytes, once, for as long as any query has them. New tables are also paced, since the planner keeps each for seconds afterwards. | `TestWaitingQuestionsAreChargedOnceByTheirBytes` |
| Padded names in `show` were repeated for each sensor, also by a stored question at each start. | Names and the labels' total are limited, and a reply is charged for its text. Each round of a stored question passes the same check. | `TestShownLabelsAreBoundedByTheirBytes` |
| Eight patches of 199 MiB killed the leader of 100 sensors. | A patch's limit follows the site's size, which replaces the look for a stamp. The leader takes 128 MiB of large calls at once. | `TestPatchMayBeAsLargeAsItsSiteCallsFor`, `TestLeaderTakesFewLargeCallsAtOnce` |

**Rejected.** Counting thresholds against the demands' own room would let one script keep every new question from being noted.
Charging each query for its question would shed 400 scripts that ask the same one.
Sizing labels as the longest times the number listed would let one long cell turn everyone's rankings away, so the estimate adds up the longest cells.

**Cost.** A patch for 100,000 sensors may have about 60 MiB, where it could have 200. A caller with a few hundred different large questions waiting has the next ones shed.

## Whole files and backups

An administrator could still send 1,792 MiB to a small server. A limit on bytes alone would not do. A leader's peak was 14 times a file of long cells, but 450 times one of 290,000 stations with short rows.

The peak was measured for six shapes of file, and fitted by sensors, stations, cells, different values and bytes. A body is now refused unread by its size, reading stops once its rows outgrow the smallest server, and the resulting site is checked for every kind of change.
Whole files in hand on one server share one limit. A server also collects garbage sooner near its limit.
A change that adds under 64 MiB to the estimate always passes, so that a site which is already too large can still be edited. Many such changes can therefore still outgrow a server.

The tests are `TestInventoryMustFitTheSmallestServersMemory`, `TestReadingStopsOnceAFileHasOutgrownTheMemory` and `TestWholeFileIsRefusedUnreadIfTheMemoryCouldNotHoldIt`.
