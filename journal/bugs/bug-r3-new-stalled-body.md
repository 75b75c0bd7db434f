# A request whose body stalled was called a mistake

**Who found it.** A tester of this round, with a proxy that stalled between a request's header and its body.

After 10 s the server gave status 400, which clients take as final, so a sound Python watch ended. A body that runs out of time now gets 503, and the client tries again.
The test is `TestBodyThatStallsIsNoMistake`.
