# A read with a broken rate outlasted its period

**Found by** the last check of a record of clients' requests, and then shown with a case.

**How it showed.** An on-demand meter had broken its `max_rate`, and was read every 100 ms. Its station's link had a round trip of 300 ms. Answers rested on a read that the station had replaced up to 177 ms before the query was sent.
8a76d5be refuses on such a link, so this came with our fix for bug 2.

**Cause.** Such a read stood for half a period, plus the device's time, plus the link's round trip. But the orders for reads follow each other down the link, so a slow link does not space the reads out.

**Fix.** The link's round trip now lengthens a read's life only up to one period. The case then held three times in three.

**Test.** `TestSlowLinkDoesNotMakeAReadWithABrokenRateOutlastItsPeriod`.

**What failed.** Leaving the round trip out altogether. The case held, but a link of 600 ms then had all 40 queries refused at a period of 1 s. They are now all answered.

**Cost.** A sensor with a broken rate stands at its limits if its link is slower than its period.

**Not confirmed.** The record had six wrong answers about broken rates in one run, seed 924, which did not repeat. We take them for this bug.
