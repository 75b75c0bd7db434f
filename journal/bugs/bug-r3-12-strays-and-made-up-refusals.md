# Stray replies and made-up refusals still crossed Modbus values

**Found by** the second reader, who rejected the arguments that these could not be fixed.

**How it showed.** One register's value was given as another's, after a gateway refused a request and passed it on while its unit was behind. So it was when replies came under another unit's number several at a time or very late, and when a second master's reply took the place of a restless value's.

**Cause.** A surprising refusal was owed again only if it ended the read, so one in the middle of a read ended an older debt. Strays had two rules, "twice" and "three times for two waits", each with an exemption.

**Fix.** The first six refusals of a request that has brought data end no debt, whether it is a block or a marker (`mayBeMadeUp`).
Strays have one rule: a value outvotes n of them if it comes n+1 times, or is the middle of 2n+1 (`outvote.go`). A jump outvotes one, or up to four that other units owe, however old. Of several replies the latest counts, unless it stands out.

**Tests.** The mock gateway again keeps stray replies for a day, and `strays_test.go` has the late replies and a second master. Before the fix the three searches failed 34, 173 and 151 of 200 seeds. Some of the 34 were unknown values: a gateway that stays 15 replies behind for good is still not read, and the search allows that.

**Cost.** A jump takes two or three requests even with `masters=one`, and five to nine beside a dead unit. Blocks of 20 noisy, uneven or slow values take at most 1.5% more requests (`TestOrdinaryMetersAreSeldomReadAgain`). A newly refused address costs a marker in each of six reads. A marker's late refusal can cost one sample.

| what failed | why |
| --- | --- |
| Doubt refusals while the unit has put a request aside | The search of decisions found that the debts grew. Those refusals end no debt anyway. |
| Always take the middle of three, on a line with the time | The control of `slow-reply-in-a-sum` gave 12 wrong replies of 20, since the middle is not the meter's latest sample. It also tripled the requests for ordinary meters, and seed 811130 of the noisy spell left one slow. |
| Judge a jump by the last eight moves, with those of 0 (argued) | Each step of a slow value is then a jump, and a large block has one in most reads. |
| Outvote all that a neighbour owes (argued) | A dead unit owes about a hundred after a day. |

**Seed 810685** crossed values for another reason. While a unit was behind, stalls raised its usual time and nothing lowered it, until a repeat after 78 ms hid beside replies of 48 ms. Such replies now bring that time back down, as far as it stood when nothing was owed (`rhythm.go`).
Seed 900401 crossed them before these changes. All three seeds are now in every run.

**Left.** None of these is shown to be impossible.

- A stray that is no jump, for a restless value or with `masters=one`; or one that equals the last value.
- Two of a second master's replies in one read, or five of another unit's. A stray among the first four values of such a sensor.
- Seven made-up refusals of one request with no data between, or one of a marker that the unit also refuses. Only the vote guards against those.

A read of a length that no neighbour owes would shut out other units' replies exactly, for units that give the next address. It was not tried.

**The second reader** finds no proof for `stray-reply-within-the-noise`, since a second read tells the runs apart. The middle of three failed by its date, and its cost is only extra reads.
What is left to try is to read a restless value twice and give the interval that holds both, or to date the middle of three from the first of them.

The search's allowance is accepted, since it covers only unknown values behind the new kind of gateway. But that kind had taken a third of the seeds from the other two, and the limit of 15 followed a constant of the driver's.
The old search now runs as it was, beside `TestNoGatewayCrossesAValueHoweverLongItKeepsAReply`, and the limit is a number.

## Strays within the noise

A line that has outvoted a stray now takes the middle of three for every moving value, for an hour, if all of that fits in nine tenths of its time. The middle lies between two true values, and is dated from the first request.
`TestLineThatHasShownAStrayOutvotesSmallOnes` shows it. `stray-reply-within-the-noise` holds only because its control sends a large stray first.
With no such sign the bug remains: `TestKnownBugStrayWithinTheNoiseIsBelievedUntilOneStandsOut`.

Bounding two replies was not built. A periodic sample is one number, and an interval in its place would refuse every exact question about a restless value for good.

## A stray among the first readings

A restless value was read once before its usual moves were known. The three replies that show it to be restless now give its first moves, and its jumps are checked from then on (`TestStrayAmongTheFirstReadingsIsNotTaken`).
Reading all of its first four values three times failed. It took 332 requests where a test allows 330, and seed 811130 of the noisy spell left a unit slow. That slowness was not traced.

`TestKnownBugEarlyStrayIsBelievedUnderOneMaster` and `TestKnownBugTwoStraysInOneReadAreBelieved` show two forms that are left.

## Two strays, and early ones under one master

Neither had been attempted. On a quick line with time to spare, a reply that looks like another block's must now outvote two strays. Such a line also checks changes among the first four values under `masters=one`.
`TestQuickLineOutvotesTwoStraysInOneRead` and `TestStrayAmongTheFirstReadingsIsNotTaken` failed before. It costs one or two more requests for each such jump, and up to four for each of the first values.

Checking the first values on every line was tried too. A meter that takes 1 s then took 4 s for its first value in place of 2 s, and `masters=one` is the remedy that the manual gives for such meters.
So the two expected failures now have a line of 100 ms. Three strays in one read also still pass. Any number of votes has such a limit, since that many strays are the same bytes as a load that was switched.

## Outvoting two strays overran a rate limit

A tester of that fix had noisy meters that serve four requests in 0.8 s. Each switch of their load took five reads, and 7 to 9 queries were refused in 40 s.

Three replies that differ only by noise now end the read, since two strays cannot have made them all. A unit that still drops a request within a second outvotes only one stray for the next hour.
`TestOutvotingKeepsWithinAMetersRateLimit` failed before.
