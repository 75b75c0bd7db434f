# Smaller faults of the clients

**Found by** the check of the clients.

| it showed | cause | fix | test |
| --- | --- | --- | --- |
| Go's `Close` left three HTTP/2 connections in four. | It closed only those that were idle at that instant. | Every connection ends with the client. | `TestCloseEndsConnectionsThatAreInUse` |
| Python spread one question over all servers. | It took turns. | It ranks them as Go does. Both now use SHA-256, since Python has no xxHash. | `test_slow_replies_are_not_hedged_and_a_question_keeps_its_server`, `TestRankIsTheStartOfASHA256` |
| `GET /nothing` had no JSON body. | The console's file server answered it. | Only paths that the console has go there. | `TestMistakesNameTheirCause` |
| A change that ended in "no reply to a health check", `EOF` or a proxy's 504 read as a failure. | Only a server's own 504 said that it might have been made. | Any error after the connection was made says that the outcome is unknown, unless it is a response that says otherwise. | `TestOnlyAChangeThatMayHaveArrivedHasAnUnknownOutcome`, `TestCallNeverRepeatsAChange` |
| A paused reader of `GET /v1/watch` with `changes_only` could not tell old heartbeats, which say "no change", from new ones. | They had no time. | Every event has its time as its `id`. We first put it in the heartbeat's data, and a reader that takes any data but `{}` for a reply broke. | `TestAPausedReaderOfAWatchCanTellEveryOldEvent` |

**A case that no server could pass.** It stays among the known issues. `paused-watch-reader` asked that the first event read after a pause of 15 s be new. That event was sent half a second into the pause, when no server could know of one, and lies in the reader's own socket.
We tried whether a reset takes it back: Linux still hands it over. Only a server that never sent a second event could pass.
The last test above asks what can be had: every old event shows its age, and the new verdict follows. The client libraries ask for each round, and `TestWatcherIsNeverHandedAnOldReply` holds them to the case's own demand.

**Not fixed.** A caller that closes its half of the connection gets 503, since a server cannot tell it from one that has gone.
