# A broker under two names counted a meter twice

**Found by** a tester, as `broker-under-two-names-counts-twice`. A row was copied with `localhost` in place of `127.0.0.1`, and a load of 100 was summed as 200.

**Cause.** Sources were compared by the broker's name.

**Fix.** Each connection now says which address it reached, and sources are compared by that. The two loopback addresses count as one.
Connections with TLS are left out. A hosted service can serve many brokers at one address, and tell them apart by name, so sound sensors would be blinded.

**Test.** The case was seen to fail first. `TestTwoNamesOfABrokerAreOneWhileTheyLeadToOneAddress` is at the cause.

**`shared-feed-key-counts-twice` is not changed.** The released manual promises that all the stations which use a key get its values, as two yards might share one thermometer.
A row that was copied by mistake has the same inventory and the same lines. So any rule that refuses the mistake refuses that sound site for good. The manual now says what a sum does.

**The second reader** agrees about the shared key. In the sound site the sum that counts it twice is the true one, and that is promised.
The argument for TLS is rejected, since it shows only that an address is no proof. Where two names reach one address and port, one more read is left to try: connect to each with the same spare client id. One broker must then end the first connection, and two will not.
