# Disks that take no write are a trade

**Who found it.** The check of what this journal admits. The case is `disks-that-take-no-write-forget-a-reading`.

**How it shows.** No disk takes a write, and a meter with a `max` of 560 reads 965. The servers restart while its station is away, and `max > 600` is no.

**The argument.** Take two runs that are the same until a moment T.

- In the first, the disks stop taking writes at T. The meter then reads 965, and the servers and the station are killed.
- In the second, everything loses power at T, and the meter stays at 100.

In both, the servers start again at the same time, and the station stays away. A server that restarts has only its disk, its clock and its peers to go by. No disk has changed since T in either run, so all three are the same, and so is the reply.
In the second run, the fifth promise demands that the meter stand at its limits, so the verdict must be no. In the first, that is wrong. So no reply is right in both.

That holds whatever the servers write before T. A flag for an unclean stop is set in both runs. A heartbeat ends at T in both, and the time after it looks like the length of the power cut.
On real processes, the 29 files of the three servers had the same hashes just before the 965 and after the kill.

The only safe reply has no bounds, for every sensor that has not been heard since any crash of all the servers. That would turn each blackout with an absent station into unbounded sums, until the station returned.

**What is lost.** Nothing that was confirmed. While the disks take no write, replies do not show the 965: they only have no upper bound. The station keeps the reading on its own disk, and tells it when it returns. The reply after the restart is the one that a sound site gives if the link is cut just before the reading.

**Places other than the disks.** These would narrow the case, and none would close it. None was built.

| place | what it would cover | why not |
| --- | --- | --- |
| A file in shared memory | A restart of the process. | A disk that has turned read-only is usually mended by a restart of the machine. Other users can write there too. |
| The other stations' folders | A site in which some other station is linked both before and after. | It needs a new signed message, and every start would have to wait for the stations before it could give bounds. |

**A second reader's verdict.** I am a tester who wrote none of this, and I agree. A server that restarts has no other input than those three, and a disk that takes no write cannot record when it stopped taking them. A reply with no bounds is true in both runs, but it would have to follow every crash of all the servers, and the fifth promise asks for the limits.
A third run settles it for me. In it the disks are sound, and the link is cut just before the 965. The meter's truth and the reply are then those of the first run, and no disk could have helped. So the only loss is that a client which was shown no upper bound is later shown one.

I checked the claim that nothing is lost, on real processes. After the restart, `max > 600` was no, with bounds of 0 to 560. The station then came back with its meter dead, and the reply became unknown, with bounds of 0 to 965.
The argument needs the disks to work again at the restart, or to have failed in both runs. So it does not rule out a narrower rule for a server that starts on a disk which still takes no write. The usual repair would bypass that rule.
