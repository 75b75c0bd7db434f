# A lone server showed results from before its pause

**Found by** the check of [the publisher's clocks](the-server-beside-the-publisher-hid-a-pause.md), which left it as a known issue. The manual admitted a second form.

**How it showed.** A lone server stood still for 3 s with its clock, while a load passed its limit. A publisher on its machine then gave SCADA the old `no`, and so did its own questions and metrics. A server that woke among newly started peers did the same for a second.

**Cause.** A reader waits for a majority, and a lone server is its own. Only queries had the field check its clock. A new peer's reply counted, although its clock spans nothing from before its start.

**Fix.** A read of standing results waits until a witness has spanned the time when it came.

- A lone server asks the field as it does for a query, and reads and queries share those round trips. If its witnesses have changed, it also waits for that gap to be closed.
- A peer's reply counts only if its clock is the one that has been a witness, or if the server shows nothing anyway.
- `GET /v1/clocks` makes the same check. The publisher names its machine, and one on another machine is spared, since the server's own clock is then its second.

**Cost.** On a lone server that has standing questions and a field process on another machine, each read or scrape takes a round trip to the quickest process. Those leave at least 10 ms apart, so a scan of 534 reads through a publisher on that machine takes over 5 s. That publisher also makes about eight such trips a second while idle. If the witness is lost, one read waits for up to 1.5 s. Other sites pay nothing.

**Tests.** `TestLoneServerShowsNothingThatTheFieldHasNotSpanned` and `TestWokenServerTrailsStrangersForAsLongAsItShowsOldResults` failed before. So did known/mended/lone-server-wakes-with-its-publisher.case, which has now held for 24 pauses.
