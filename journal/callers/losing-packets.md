# Losing packets

**Problem.** On separate machines, 1% loss made replies late. We reproduced it on one machine, in a network namespace whose
firewall dropped 1% of all packets: clients', servers' and the field's. Each row is one run of `day`, seed 3, for 45 s.

| step | late | worst class good | station cost |
| --- | --- | --- | --- |
| as it was, with the stream | 35 | 97.5% | 36,185 |
| a second try keeps its deadline, and says how much has gone | 33 | 94.5% | 3,937 |
| and TCP's least wait to resend is 8 ms, by `sysctl` | 0 | 100% | 3,862 |
| the same by a socket option | 0 | 100% | 3,865 |

**The cost** was a surprise. A second try carried what was left of its deadline, and the leader took those short deadlines as a
reason to have stations vouch nine times as often. Rare faults had hidden that, since the leader forgets a short deadline after a second.

**Wrong guess.** That a busy stream, with a health check after 10 ms of quiet, always has a later packet to reveal a lost one.
The first two rows had both. Only the shorter wait cured it.

Sending every query to two servers would also hide a loss. It was not built: it doubles the load, and does nothing for the field's links.

**What a server cannot mend** is a lost request, which the caller's kernel resends. The audit's plain HTTP/2 caller had 922 late
replies at first, 700 with the servers' option, and none with the `sysctl` on its own side too. Kernels before 6.15 lack the option.

## Could any server pass the audit under loss?

On 20 machines the audit's raw caller had 30 late replies, in three bursts, during 16 s of 1% loss. We guessed at its own kernel, and then tested the guess.

`audit record` sent that run's share (`day` 21, every other query, 1,500 a second over five TLS connections) for 120 s to a mock server. The mock replied
at once, with the time at which each request had arrived, and resent after 8 ms. Between their two network namespaces, a program delayed each packet
by 0.6 ms and dropped 1% each way. Each row is one run of 180,169 queries on Linux 6.18, and every run is listed.

| the caller resends after | the mock | congestion control | late | bursts | late requests that reached the mock after their deadline |
| --- | --- | --- | --- | --- | --- |
| 200 ms | replies at once | CUBIC | 112 | 12 | 104 |
| 200 ms | replies at once | BBR | 31 | 9 | 29 |
| 200 ms | also pings every 2 ms, so that the caller always has a later packet and a fresh acknowledgement | CUBIC | 48 | 18 | 43 |
| 200 ms | the same | BBR | 34 | 16 | 29 |
| 200 ms | the same, and none of its packets is lost | CUBIC | 101 | 16 | 96 |
| 8 ms, by `sysctl` | replies at once | CUBIC, then BBR | 0, 0 | | |
| 8 ms for 60 s, by changing open sockets, which we then set back | replies at once | CUBIC, then BBR | 0, 0 | | |
| 8 ms for 60 s, by `-lossy-from`, then 200 ms | replies at once | CUBIC | 0, then 12 | 3 | 11 |

We read one burst in captures of both ends. A request's packet was lost, and so was the prompt resend. The caller then sent nothing on that connection for 208 ms.
In the first five runs the kernel counted 10 to 22 timeouts, a few more than there were bursts.

**So the test was wrong.** A request that arrives after its deadline cannot be answered in time, and neither pings nor a perfect way back prevented that.

**The replacement** changes one thing. From just before the loss until just after it, the recorder does what [the docs](../../docs/http-api.md#lost-packets) tell
a caller on a lossy link to do. It still asks one server, once. The checker is unchanged, so loss excuses nothing and one late reply fails the run.

| option | why not |
| --- | --- |
| Excuse late replies during the loss | It would also excuse a server that was slow then. |
| The `sysctl` for the whole run | It could hide packets that an overloaded server's machine drops at other times, as in a cold start. |
| Change the open sockets, and change them back | Built first. Linux never raises an open connection's wait again: the second minute of those two runs had no late reply. So the spell has its own connections. |

**Does it still catch a server at fault?** A separate review of the change tried that at `dea6c7a`, with three real servers, `utility` at scale 0.05, and 75,105 queries
in 50 s. They crossed between two network namespaces over HTTP/2 without TLS, with 0.6 ms of delay and, for 39 s, 1% loss each way. Each row is one run, and there were no others.

| the caller resends after | the servers resend after | late |
| --- | --- | --- |
| 200 ms | 8 ms, as they do | 10: fails |
| 8 ms | 8 ms | 0: passes |
| 8 ms | 200 ms, by a planted change | 9: fails |

## The 8 ms floor was wrong for plain callers

An ordinary Linux caller holds its acknowledgement for up to 40 ms, so a server that resends after 8 ms sent nearly every reply twice.
Our own clients never showed it, because the same option also makes a socket acknowledge sooner. An open socket's wait can be lowered but not raised,
so connections now start at 50 ms, and drop to 8 ms when a request says, by `Bracket-Prompt-Acks`, that its caller has set the option.
