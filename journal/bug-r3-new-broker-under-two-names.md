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

## The roll call

That fix works (`rollcall.go`). It covers any names or ports at one IP address that have a topic in common, so also a broker's plain port beside its TLS port.
All connect at once with one spare id. Each that is ousted then connects again, which shows whom it ousts in turn. So one chance failure merges nothing, and a third broker there stays apart.

The tests are in `mqtt/identity_test.go`. On Mosquitto with TLS, a total of 112 was answered as 212 before, and is now refused.

Such brokers get one more connection for about a second at each reconnection, and subscribe only after it. One that allows a user a single connection loses the main one twice, and is then left out for an hour.
A broker that refuses the spare connection is still not compared.

## Across IP addresses

The roll call now covers all the brokers of a process that have a topic in common. On one Mosquitto at two addresses, a total of 112 was answered as 212 before, and is now refused.

Many sound sites have a broker in each gateway, all with the same topics. Three rules protect them, each with a test in `mqtt/identity_test.go`:

- A broker with an address of its own waits at most 3 s, so a stuck neighbour cannot blind it. One that answers more slowly can count twice until it has answered.
- Two at different addresses that have proven apart are not called again, unless one's address changes. Otherwise each reconnection would dial them all.
- A broker that refuses its spare connection has ousted nobody. Without that, one broken connection elsewhere merged two sound brokers.
