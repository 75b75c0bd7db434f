# Markers starved two kinds of sound meter

**Found by** the checks of the polled connectors and of regressions.

**A meter on a mobile link refuses markers by exception 4.** A slow 4 may be a gateway's timeout, so it counted as an ignored marker, and the debts grew until the meter was unknown.
It still ends no debt, but the marker is now repeated up to 16 times, or 32 once one has worked, until a quick refusal comes. With replies of 150 to 350 ms, a read takes 3.4 requests, against 1.7 with exception 2.
`TestLinkWhoseDelayVariesCostsFewMarkers` shows it.

**A meter holds back every seventh reply until the next request.** Each loss cost the full wait and four markers, and the next loss came before both registers had been read in one period.
A late reply under its own number now ends its debt. That alone gave 1 to 4 answers of 160. So once the full wait has failed to bring a reply that did come, the first wait is short for a minute.
`TestMeterThatHoldsBackEverySeventhReplyIsStillRead` shows it.
