# One query killed every server

**Who found it.** The review of the design, and then the check under stress.

**How it showed.** `count(oil / rating > 1e308) > 0` on a stream killed the server, and the Go client then tried the other two.
As a standing question it could kill a majority at each start, or the leader during an edit of the number.

**Cause.** A count's test is solved for the reading, so the limit is multiplied by the rating. The product was rounded to an infinite float, which has no decimal, and that panicked.
Queries are resolved on many goroutines, and only those of net/http recovered. Those logged the panic at the level of a failed handshake.
The fuzzer's inventory had no numbers, so it could not get there.

**Fix.** The scaled limit stops at the largest float. The code that already moves an inexact limit to its right side then keeps the verdict exact.
Refusing large limits was rejected: a script may well use its language's largest float for "never".

`internal/base/contain` turns a panic into a logged error. It is deferred inside the functions that parse or resolve a query, a scope, a file or a JSON body, so no caller can forget it.
They change nothing that is shared, but for caches of finished results. The engine and the log still stop at a panic.

`missing_number` and `mixed_numbers` were also missing from the mistakes that need a confirmed inventory, so a server that was cut off called good queries wrong, and gave numbers away.
The list now names the mistakes that do not need one.

**Tests.** `TestLimitThatIsScaledPastEveryFloatKeepsItsVerdict`, `TestPanicWhileResolvingIsAnErrorAndIsNotRemembered`, `FuzzResolveWithNumbers` and `TestMistakesAboutNumbersNameTheirCause`.

**Cost.** A deferred call for each query.
