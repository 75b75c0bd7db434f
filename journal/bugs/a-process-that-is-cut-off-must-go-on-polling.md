# A process that is cut off must go on polling

Two forms of [moved meters](moved-meters-gave-other-registers-values.md) remain in which the old reader is cut off, and nobody else knows of it. This is the argument that they have no affordable fix.

## The same bytes

| | the sound run | the harmful run |
| --- | --- | --- |
| A clone | A machine loses power, and restarts. | Its link is cut at that instant. Its disk is copied then, and starts with the same cards or with none. |
| A restore | A process is stopped, every disk is lost, and a backup is restored. The process starts again. | The same, but while it was stopped its meters went to a new process, which is cut off before the restore. |

In each row, the servers and the process that starts have the same disks and get the same messages. So they must act alike. They cannot answer while the other polls, since a serial reply names no address, and that holds whatever becomes of the other's own readings. That leaves two cures.

1. **Wait for an operator.** Every loss of power at a substation, and every restore, would then blind its meters until somebody vouched for them.
2. **Have the other stop by itself.** It has the same bytes as any process whose link is down, or whose servers are. So every process would have to stop polling when it is cut off.

## The second cure was tried

A build gave every station the lease of a standby pair, which takes two lines. A meter with a `max_rate` of 20 a second then jumped by 150 during a cut of 12 s, and later fell silent and jumped again.

| build | replies that missed the value |
| --- | --- |
| polls while it is cut off | 0 of 5 |
| stops after 5 s | 5 of 5, such as 154 to 346 for 900 |

A station that is cut off is still the only witness of a broken rate, or of a reading outside the limits. So the lease trades a wrong answer that needs a clone and a cut for one that needs only a cut. The case `cut-off-station-still-sees-a-jump` keeps this.
It would also leave unread any station whose round trip is over 4 s, and have a restart wait 7 s. A longer lease moves the blindness to the restart, which must wait for all of it.

## What would only narrow it

A folder could note a number each minute that the servers also hear, which would catch a copy from over a minute before the cut. That costs a sync and a message for good, and leaves the copy that is made because the link is down.

The expected failures are `TestKnownBugCloneOfARunningDiskPassesForARestartWhileItsTwinIsCutOff` and `TestKnownBugRestoreForgetsAMoveFromAProcessThatHasBeenAwayEverSince`.

## The second reader's verdict

**I agree that neither form has a complete fix, but the argument leaves out the line.** The servers get the same bytes in both runs. The process that starts need not, since it may see the other's replies. So there is a third cure: after a loss of power or a restore, be [wary](a-woken-holder-polled-beside-its-standby.md) for a while.
I tried that on real processes, with a clone of a running disk beside its twin. There were 18 registers on three serial servers that give each reply to every connection, and each run took 30 s.

| build | runs with a wrong answer | registers that got one, in all |
| --- | --- | --- |
| as it is | 11 of 16 | 62 |
| always wary, with a marker after a jump | 6 of 16 | 10 |
| the same, with the twin stopped | 0 of 4, and all were answered | 0 |

So it narrows the harm, and does not end it. Listening before the first request would find the twin on such a server. But one that replies only to the last asker shows nothing, and a twin whose meters are read when asked may be quiet for any time. There the line has the same bytes too, and the proof stands.
Neither narrowing was built. Each would cost every restart after a loss of power something, and needs its own check.
