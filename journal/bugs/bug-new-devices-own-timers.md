# Healthy devices went unread because of timers at the far end

Three outages had one cause: the station chose a time without regard to the timer that it runs against.

| how it showed | the other timer | fix | afterwards |
| --- | --- | --- | --- |
| Beside a dead RTU, a healthy one answered 5 of 99 questions | A gateway with nothing to send acknowledges after t2, 10 s. The station's t1 was 5 s. | t1 is at least the standard's 15 s | 116 of 116, with no new connection |
| On-demand queries of 200 ms were refused after 35 idle seconds | The OPC UA server had granted a session of 30 s | The line closes at nine tenths of the granted time, and a dead session is not tried twice | Answered in 12 to 17 ms |
| Every read after 35 idle seconds took 6 s | A router forgot the connection after 30 s | If an idle connection is silent and a new one works, the line closes idle ones within 20 s for a day | One slow read |

**Rejected.** Keep-alives, in TCP or in the session, would be billed on every cellular link for the sake of a few. An option would have to be found by someone who sees only slow reads.
Halving the limit at each loss would cost two losses where one is enough.

**Cost.** A dead link to an RTU is noticed after 15 s, and not after 5 s.

**Tests.** `line/idle_test.go`, `TestOPCUASessionLastsAsGrantedAndIsReplacedAtOnce` and `TestGatewayThatAcknowledgesOnlyAfterT2KeepsItsConnection`.
