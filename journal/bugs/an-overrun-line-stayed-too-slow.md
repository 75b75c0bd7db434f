# An overrun line stayed too slow

**Who found it.** The check of the fix for [a woken holder](a-woken-holder-polled-beside-its-standby.md), whose extra reads overran a line that was 72% full.

**How it showed.** Minutes after the reads were single again, 18 to 40% of exact answers were still refused. It needs no standby: after a line was slow for half a minute, the build before answered 25 to 71% of them.

**The cause.** A station lowered its bound on a sample's lateness only if it could halve it. So one that had risen to a whole period stayed there, on any line that is over half full.

**The fix.** A bound within a tenth of the period falls as soon as eight reads allow less. Four such runs answered all, from 20 s after the line had recovered.

**What it costs.** A line that hovers near that mark may tell its bound once in eight reads.

**The test.** `TestBoundOnLatenessRecoversFromAnOverrunLine`.
