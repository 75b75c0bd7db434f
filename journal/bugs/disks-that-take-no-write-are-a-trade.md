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
