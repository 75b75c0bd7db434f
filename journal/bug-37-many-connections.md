# One caller's many connections made others late

**Found by** the project's own floods, and shown by the check of the guards. On two cores, 22,000 POSTs a second did no harm on 200 connections, and on 6,000 spoiled nearly all of a bystander's queries.

**Cause.** Each connection has a goroutine, and a refusal costs about as much as an answer. With thousands runnable, everything waits behind them, and each refused connection asks again at once.

**Partly fixed.** While goroutines wait 5 ms for a core, each refusal is charged to its caller, and once a credit of some thousands is spent the connection is left unread for that caller's debt, up to 2 s.
The refusal itself is sent first. Test: `TestConnectionsOfAFloodAreHeldBackOnlyWhileCoresAreShort`.

| 6,000 connections offering 40,000 a second, for 8 s | bystander: asked, late, refused | the flood's answers a second |
| --- | --- | --- |
| before | 21, 18, 20 | 1,900 |
| after, two runs | 51, 3, 7 and 45, 3, 5 | 9,400 and 9,600 |

The machine was shared with other work. A bystander still suffers until the credit is spent, and again each time that the lag has fallen and the holds have ended.

**Tried.** A charge of 150 µs for each refusal changed little, and 2 ms did no better than 500 µs. A fixed bound on a token's queries in hand was rejected: 400 scripts with long deadlines rightly have thousands.
Without the credit, an ordinary burst would make the next query on a held connection late, where it would have been refused on time.
