# A summary was complete before its time had ended

**Found by** the check of the record and the registry, on real processes. The release has it too.

**How it showed.** `until_ms` lay a few seconds ahead. The summary was `complete`, and said `ever: no`. The same request later said yes.

**Cause.** A summary waited only for rounds that had been asked, and no pause of under a period counts as a silence.

**Fix.** A time that has not ended is `awaited`, and so is not complete.

**Cost.** A caller whose clock is ahead, and that gives its own present as `until_ms`, must ask again or leave that out.

**Test.** `TestASummaryOfATimeThatHasNotEndedIsNotComplete`.
