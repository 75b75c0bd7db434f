# Comparing DNP3 floats went wrong in three ways

**Found by** a tester who read [the fix of the lost fraction](a-dnp3-float-lost-its-fraction.md). Each was shown on real processes, beside a control.

## A sound float passed for a scaled one

**How it showed.** An outstation held the double 56.99999999999999, which is 0.57 × 100. Its float was 57 and its integer 56. From then on every fraction was dropped, and 0.97 was answered as exactly 0.

**Cause.** Two equal floats around any other integer proved a scaling, for the rest of the connection. A value that stepped away and back did the same.

**Fix.** An integer agrees if it could be made from a double beside the float. One that is within a quarter of the float shows a scaling only the third time in a row.

## A scaled integer passed for its float

**How it showed.** An outstation gave its integers in tenths, and had idle channels whose noise changed with each request. Of 400 queries, 8 were answered ten times too small. The release had answered them all rightly.

**Cause.** A float of 2.3 met the integer 2, which stood for a later 0.2. One such chance was taken for proof.

**Fix.** If the source has a `scale`, and the float is under 100 or the scale is near 1, the floats on both sides of the integer must be within 1% of each other. The same run then had no wrong answer.

**Cost.** Such a comparison always takes three requests. Those idle channels are unknown until a quiet moment shows their scaling, which refused about a sixth of the queries in that run.

## A slow line went blind

**How it showed.** 100 drifting integers behind a line of 9,600 baud were read once a second. The release answered 40 of 40 exact sums, and the fix 4, or none if they were read when asked.

**Cause.** One new high or low had every point read again, and among 100 points there always is one. A scaled outstation with one point at 0 was read twice for ever.

**Fix.** Each request names only the points that need it. With no `offset`, float and integer agree at 0, so one agreement from 100 on holds the scale within 1% of 1, and stands for floats up to twice its size.

| values that 3,000 readings took | before | now |
| --- | --- | --- |
| All rise, small ones rise in turn, or one of a scaled outstation is 0 | 6,000 each | at most 3,300 each |

On the slow line 29 and 30 of 30 sums are now answered.

**Turned down.** Trusting a float for good once two have agreed is cheaper still, but a scaling with an offset can cross its float anywhere.

**Left.** A connection's first read still takes up to three times as long. On that line, queries of when-asked points with deadlines of 1 s were then refused for 12 to 17 s, until the servers had learnt the usual time. `type` avoids that.

**Tests.** `TestNeitherRoundingNorAFlickerPassesForAScaling`, `TestScaledNoiseNearZeroDoesNotAgreeByChance` and `TestDriftingAnalogsWithNoTypeAreSeldomReadTwice` failed before, as did dnp3-float-and-integer-differ-by-chance.case and dnp3-slow-line-with-no-type.case in known/mended. `TestScalingThatMeetsItsFloatIsStillFound` guards the wider trust.

## A jump away and back

**Found by** the same tester's reading, and then shown against the test outstation.

**How it showed.** A value of 230.5 fell to 3 for one request. Two equal floats around a far integer proved a scaling, so 230.5 was read as 230 for the rest of the connection.

**Fix.** Such an integer is taken for that reading alone. The floats are given up only when it has happened twice with no agreement between. `TestJumpAwayAndBackDropsNoLaterFraction` failed before.

**Cost.** A scaled point takes three requests in its first two reads, and a noisy one needs two quiet moments.

That one reading still lost its fraction, and a scaled value that came back could still meet its integer. [A later fix](one-jump-misled-a-dnp3-comparison.md) ended both, and replaced that test.
