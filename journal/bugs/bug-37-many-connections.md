# One caller's many connections made others late

**Found by** the project's own floods, and shown by the check of the guards. On two cores, 22,000 POSTs a second did no harm on 200 connections, and on 6,000 spoiled nearly all of a bystander's queries.

**Cause.** Each connection has a goroutine, and a refusal costs about as much as an answer. With thousands runnable, everything waits behind them, and each refused connection asks again at once.

**First try.** While goroutines waited 5 ms for a core, a refused connection was left unread for its caller's debt, up to 2 s. That guessed at costs, and the flood came back whenever the lag had fallen.
Charges of 150 µs, 500 µs and 2 ms did about equally well. A fixed bound on a token's queries in hand was rejected: 400 scripts with long deadlines rightly have thousands.

**Fix.** A turnstile takes its place. Each name may begin 16 POSTs for each core in a round, and each token twice that. A round ends when a goroutine that has slept 1 ms gets a core, so it is short while cores are free.
The flood then queues in its own line, and not in Go's queue, which everyone shares. In the plain order of arrival nearly all of the flood was then refused, so a request that has waited for a third of its time or so gives way to newer ones, for up to 2 s.
A slow round passes more, so that 2,000 a second for each core always get by, whatever else keeps the server from its cores.

| two cores, TLS, 10 s | bystander before: asked, late, refused | after | flood's answers and late replies a second, before | after |
| --- | --- | --- | --- | --- |
| 6,000 connections offering 12,000 a second | 512, 7, 16 | 615, 0, 1 | 11,900 and 0 | 11,900 and 13 |
| 15,000 | 340, 17, 54 | 524, 0, 0 | 14,300 and 310 | 13,500 and 420 |
| 25,000 | 163, 67, 89 | 518, 0, 13 | 10,900 and 3,260 | 11,800 and 1,910 |
| 8,000 to 9,000 offering 80,000 | 142, 64, 66 | 514, 3, 16 | 7,600 and 6,160 | 11,800 and 2,860 |

**Tests.** `TestAFloodMakesOnlyItsOwnExcessWait`, `TestSlowRoundsDoNotHoldALightCallerUp`, `TestConnectionsOfAFloodAreHeldBackOnlyWhileCoresAreShort`.

**Cost.** A flood that is just at the server's limit got 6 to 22% fewer answers. The machine was shared, so the figures are rough.

**Left.** A bystander can be late in a flood's first half second, while every connection is read once. The flood's own excess is late, since it cannot even be refused at that rate.
