# After a server's pause, a watch's event had old bounds and a new `id`

**Found by** the check of the clients. A server that was paused for 7 s during a round of `/v1/watch` then sent the refusal [75.2, 124.8] for a load of 380. Its `id`, which the manual says to check, was of that moment.

**Cause.** Events were dated as they were written, however long the server had held them.

**Fix.** A reply is dated no later than its round's deadline. Leaving it out would be worse, since heartbeats alone mean "no change" to a reader with `changes_only`.

**Test.** `TestAWatchsLateReplyIsDatedWhenItWasDue`.
