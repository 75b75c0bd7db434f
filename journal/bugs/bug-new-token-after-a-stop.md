# A new token was refused after a server's clock had stood still

**Problem.** A server that has been paused with its clock takes itself for current. Until the log reached it, it gave 401 for a token that was added meanwhile. A client takes 401 as final, and tries no other server.

**The rule.** A server calls a token unknown only after a majority has told it their revisions of the registry, since the request came, and it has reached those. Otherwise it gives 503. A token that it knows to be revoked needs no round trip.

| option | why or why not |
| --- | --- |
| The barrier that queries pass | This was our first thought, and is wrong. It covers evidence and the inventory, but tokens come through Raft's log, which may be further behind. It would also let a stranger make work for the engine. |
| An empty proposal at the leader | Each bad token would cost a sync on every disk. |
| **Ask the servers for their revisions, in shared rounds** | It uses neither the engine nor a disk. Rounds begin at least 10 ms apart, so 2,000 bad tokens in 0.2 s cost each peer at most 21 calls. |

A request never joins a round that has begun, since that round's answers may be older than its token. So a 401 now takes up to 10 ms and two round trips.

**The same kind, at the leader.** A change that another server forwarded was checked against the leader's own copy before it had shown that it still led. It now shows that first, if it does not know the token.

**Left.** A token whose `token add` was not confirmed may be on a majority's disks and not yet applied there. It can get 401 until it is.

**Tests.** `TestATokenIsUnknownOnlyIfAMajorityHasNothingNewer`, `TestBadTokensShareTheirRoundTripsAndSpareTheEngine` and `TestLeaderThatIsBehindBlamesNoToken`.
