# The Go client spun for ever once a query's time was spent

**Found by** the check of the record of replies, as `go-client-spins-when-time-is-spent`.

**Cause.** With `SpentMs` at or past the deadline, the time allowed was negative, and so were the margins that are shares of it. The test that ends the race never passed.

**Fix.** `SpentMs` is held between zero and the deadline, and the time allowed is never negative. A negative `SpentMs` had made the client wait past its deadline.

**The same kind.** Two leads about the client's reckoning of time were real.
A context that ended before the deadline was told as time spent, which left a server the margins of a long deadline and no time between them. It now shortens the deadline.
An outage was dated by when the client saw it end, so an idle client shortened its queries long afterwards. It is now dated by its last sign.

**Tests.** `TestQueryWhoseTimeIsSpentReturns`, `TestContextThatEndsSoonerShortensTheDeadline` and `TestOutageThatEndedUnseenIsNotRecent`. All fail on 8a76d5be.
