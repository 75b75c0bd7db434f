# What old disks and wrong clocks leave unknowable

Each section gives two runs in which the servers read the same bytes, while the truth differs. The fixer wrote them, and the last section has a second reader's verdicts.

## Old disks that reach nobody

In run A, three servers lose power on Monday. On Friday servers 1 and 2 start. Server 3 is destroyed, and no station is in reach.
In run B, disks 1 and 2 are copied at that moment on Monday, and the site goes on. A sensor is added on Tuesday. On Friday the copies are put back, and the same two start.

The disks, the clocks and the messages are the same. A sum's true bounds differ by a sensor whose limits can be anything, so only a reply with no bounds is true in both.
Nothing comes later in A to end that refusal. So every site would stay down after a blackout that costs one server, although a majority is promised to serve.
Waiting for a station is not enough either, since one that was cut off on Monday says the same in both runs. A copy of a whole block device also keeps inode numbers and file times.
The case is `old-disks-out-of-reach`.

## Numbers that fall or repeat

Take any disks, old or empty, with stations that have no witness. Let a founding on them choose the epoch E. In run A nothing came before it.
In run B the same disks served before, with a clock that was past E, and were then put back or emptied. The inputs are the same, so B chooses E too, and `version` falls. That holds for any E but the last, which can be used only once.
Refusing would mean never founding a new site, and never starting after a blackout.

The test is `TestKnownBugEpochFallsOnceNoDiskRecallsAFastClock`. This does not fully cover `old-disks-repeat-report-numbers`, whose disks do show that they are ahead of the clock.
A fixed lead over the clock would pass that case, [at the price](bug-r3-18-epochs-taken-for-times.md#report-numbers-repeated) of making the fall after a loss of all disks last for good.
A lead that shrinks must leave room for 1,024 epochs in each 5 s. To cover a clock that was a day ahead, it would put the epoch five hours ahead after any small step back. A gentler one has since been built, and covers that case.

## A rebuild that looks like a rehearsal

In run A, a site's group is founded at 10:00, and its backup is tried on a spare at 10:30. At 11:00 a station brings the spare's witness.
In run B, the disks are lost, and the site is rebuilt at 10:30. The lost disks start at 11:00 with clocks that are an hour slow, and get the witness an hour later.

Every reading of a clock, and every byte, is the same. Stopping is right in B, and in A it stops a sound site until an operator comes.
This is the weakest of these arguments, since a restore could be told that it is a rehearsal. That needs a new option, and today's documented rehearsals would stop their sites without it.
It has since [been fixed](bug-r3-18-epochs-taken-for-times.md#no-clock-tells-a-rehearsal-any-more).

## Two logs that no majority holds

Server 2 founds with 1, is put back, founds with 3, and is emptied. Each group made a change. In run A the group with 1 came first and had a fast clock. In run B it came second, at the time that its clock showed.
All three disks end the same, and no server is missing, so waiting brings nothing. Neither change was confirmed, and the loser is set aside and named in the status.
The test is `TestKnownBugClockChoosesBetweenLogsThatNoMajorityHolds`.

## No disk takes any write

In run A a sensor stays inside its limits. In run B it leaves them while no disk takes even a new name. Its station is then cut off, the servers are killed, and the disks are mended.
The disks are the same. To be true in B, every restart would have to give no bounds for any sensor whose station is away, where its limits are promised.
The test is `TestKnownBugDiskThatTakesNoWriteForgetsAnUnloggedBreach`.

## Two clocks that stand still

In run A, a query comes 10 ms after a far station's sample, and that station is then silent for the whole deadline, as it may be between samples.
In run B, the server and its witness are paused for 2 s with their clocks, the value changes, and the far station's link is held up for the deadline.

The server reads the same clock and gets the same reply from the witness. The sample is current in A, and old in B. Only a machine that was not paused can tell, and the server cannot know which those are.
So it would have to hear every station that a query uses after the query came, or else put that station's sensors at their limits.
That refuses, for good, every query whose deadline is shorter than a station's round trip. It also ends the use of `max_rate` for a silent station. Any fixed number of witnesses fails in the same way once they share the host.
The case is `two-clocks-stand-still`.

## The second reader's verdicts

| argument | verdict | why, and what is left to try |
| --- | --- | --- |
| Old disks that reach nobody | Agreed. | Nobody is left to ask, and nothing would end the refusal. |
| Numbers that fall | Agreed, but not for `old-disks-repeat-report-numbers`. | Its disks give a sign, and the lead that shrinks has not been tried. |
| A rebuild that looks like a rehearsal | Rejected. | Stopping is safe in both runs. It strikes only a site to which a rehearsal's station is brought, and an operator can end it. Stop unless the restore was declared a rehearsal. |
| Two logs that no majority holds | Agreed. | Nothing that was confirmed is lost. |
| No disk takes any write | Agreed. | The refusal would last for as long as any station stayed away. |
| Two clocks that stand still | Agreed only if every machine in reach stands still. | The case has a far station that did not, and is only held up. Ask each station whose sample a reply uses for its time, where the deadline allows, and widen its sensors if it is silent. That is an extra read and a brief refusal. Short deadlines and a silent station's rate could stay as they are. Several servers could also wait briefly for every peer in touch. |
