# The last seconds before a power cut are a trade

A station and all the servers lose power. The station's [saved reading](a-saved-reading-was-ten-minutes-old.md) can be 10 s older than the last that was shown, so a jump is excused by 10 s more than the time away.

## The argument

A meter has a `max_rate` of 1. The last sync of any disk was at time 0, when it read 100. Power returns, and at time 70 it reads 169.

| run | the cut | what the meter did | its rate |
| --- | --- | --- | --- |
| A | At 0.1 | It rose steadily by 69 in 70 s. | Sound. |
| B | At 9.9 | It was shown as 100 until the cut, and then rose by 69 in 60 s. | False. |

Every disk has the same bytes, and every clock and the meter read the same. So a program gives both runs one verdict. To trust the rate misses B. To distrust it marks a sound sensor as broken until an operator edits it.
The runs differ only if something was synced between 0.1 and 9.9. The same two runs fit any gap between syncs, so the excess is always that gap, and it is nil only if each reading is synced before it is shown.

## The options

| option | cost |
| --- | --- |
| Sync before each reading is shown | Each reply waits for a flash disk. With periods of 1 s, 1,000 sensors write 2.8 GB a day, and the smallest station 350 MB. |
| Sync only the time, or only when a value moves | In B nothing moves before the cut, and a sync of the time wears a page just the same. |
| Distrust every rate that may have been broken | Run A is marked for good. It needs only to move at over six sevenths of its rate, and less in a shorter cut. |
| Sync every 10 s, as now | 280 MB a day for those 1,000 sensors. |

A `max_rate` is an assumption, and no program sees a breach that the time away explains. The gap adds 10 s to that time. It takes a false rate, a power cut of the station and every server, and a jump whose size falls in that sliver, so we keep the 10 s.
`TestKnownBugPowerCutLosesTheReadingsSinceTheLastSync` shows the gap.

## A second reading

A reader who wrote none of this looked for a cheaper cure, and **agrees that there is none,** with two corrections.

| idea | why it fails |
| --- | --- |
| Sync a promise ahead, such as a band that the next readings will stay in | A and B both keep it. What is lost is the time of the cut, which nothing written before it can tell. |
| Have the station and the servers sync in turn | That divides the gap by the number of disks, and does not end it. |
| Doubt the rate only until something settles it | Nothing does. A false rate can be kept for any length of time. |
| Raise the rate to what B needs, 1.15 | B shows only that the rate is false, and not by how much. |

The argument is also stronger than it says. In a third run the cut is at 0.1, and the meter jumps by 69 at once in the dark. That has the bytes of A even if every reading is synced. So no reply that uses a rate is safe from a false one, and more syncs only catch more of them.

**The sliver is twice as wide.** The meter may fall to 90.1 before the cut at 9.9, and then read 169. That is a jump of 79 in 60 s. So the excess is 20 s of the rate, and the manual now says so.

**It does not cover a machine with no battery clock,** which [can miss any jump](a-reboot-with-no-battery-clock-broke-sound-rates.md) and was listed in the same row. The servers know the time, and so does the machine once it is set, so those runs differ. A station could keep its first reading beside the saved one, and judge them when it learns the time. For any NTP client, the field link would have to carry a server's wall clock, and the file would have to say whether its own dates were sound. [A later fix](a-machine-with-no-battery-clock-missed-a-jump.md) has the servers tell the time.
