# Smaller faults of the clients

**Found by** the check of the clients.

| it showed | cause | fix | test |
| --- | --- | --- | --- |
| Go's `Close` left three HTTP/2 connections in four. | It closed only those that were idle at that instant. | Every connection ends with the client. | `TestCloseEndsConnectionsThatAreInUse` |
| Python spread one question over all servers. | It took turns. | It ranks them as Go does. Both now use SHA-256, since Python has no xxHash. | `test_slow_replies_are_not_hedged_and_a_question_keeps_its_server`, `TestRankIsTheStartOfASHA256` |
| `GET /nothing` had no JSON body. | The console's file server answered it. | Only paths that the console has go there. | `TestMistakesNameTheirCause` |

**Not fixed.** A paused reader of `GET /v1/watch` is handed the events that wait in its own socket. A server cannot see the pause or take them back, so the manual tells such readers to check `instant_ms`.
A caller that closes its half of the connection gets 503, since a server cannot tell it from one that has gone.
