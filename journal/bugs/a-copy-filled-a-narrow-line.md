# A copy filled a narrow line

**Who found it.** The check at the limits.

**How it showed.** Three servers held 100,000 sensors, each with a line of 20 Mbit/s to the others. When one restarted, the two sound ones answered only about 55% of queries for 13 s.

**Cause.** A copy went in parts of nearly a megabyte. Each took 400 ms of such a line, and the beats waited behind it. The pacing could only widen the gaps between parts.

**Fix.** The source runs barriers while it sends, and sizes each part by how late the last one made them. Parts begin at 256 sensors and double up to the old size. One that holds a barrier up for over 30 ms is cut to take half that.

**Result.** In two runs on real processes, on crowded cores, 100% and 97.7% were answered in the 10 s from 3 s after the restart. The server was ready after 15 to 25 s. Neither run was valid, for the reason under "Left", and they had 5 and 49 late replies. With no limit on the lines a run was valid, and the server was ready within 5 s.

**Cost.** A copy on a wide line has about four more parts. A source whose barriers are often 30 ms late for lack of CPU also sends small parts, so a copy from it is slower. That was not measured.

**Tests.** `TestCopyFitsItsPartsToANarrowLine` and `TestCopyOverAWideLineSoonHasFullParts`. Two older tests count full parts, so their servers now begin with those. Their limits are unchanged.

## Wrong guesses

- Beginning with a full part. Its stall made the newcomer turn to the other source, which sent a full part too.
- Keeping the size while barriers are 15 to 30 ms late. A busy server would never have got past the first size.
- Running barriers after the last part too. They measured nothing of use. They also changed the dice of seed 30025000068, which then refused an exact sum between centres, so that seed passes only by chance.

## Left

On the narrow lines, two seconds just after the restart still had under 90% answered. We did not trace what is sent then. A part is never smaller than one station.
