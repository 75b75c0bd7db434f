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
