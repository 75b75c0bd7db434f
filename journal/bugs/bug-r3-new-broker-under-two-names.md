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
Names that lead to different IP addresses are still not compared, nor is a broker that refuses the spare connection. Such a refusal also undoes an earlier proof.

A broker that refuses its spare connection has ousted nobody. Without that rule, one broken connection merged two sound brokers (`TestBrokerThatTakesNoSpareConnectionOustsNobody`).

## Across IP addresses: tried and undone

We held one roll call for all the brokers of a process that have a topic in common. On one Mosquitto at two addresses, a total of 112 was then refused, where it had been answered as 212.
A broker with an address of its own waited at most 3 s, and two that had proven apart were not called again.

A tester found two regressions:

- `unrelated-broker-splits-a-proven-pair`: a new broker anywhere made a proven pair answer again. If theirs was full just then, the proof was lost, and a total of 120 was answered as 220, in 4 runs of 4.
- `far-brokers-hold-up-near-ones`: two sound brokers at one address waited for the whole roll call. Three others that left a second connection waiting kept them unread for 12 to 39 s, in 3 runs of 8.

There were two more leads, which we did not reproduce. Brokers that keep only their newest connection fail `bracket check`, and listeners with different `mount_point`s may be merged although their topics differ. Both can apply at one address too.

Many sound sites have a broker in each gateway, all with the same topics. The old bug takes a meter that is listed twice. So we undid the change, and a second IP address is back in `TestKnownBugBrokerThatAnswersNoRollCallCountsTwice`.
`TestBrokerAtAnotherAddressSplitsNoProvenPair` and `TestStuckBrokerAtAnotherAddressHoldsUpNobody` fail with the change, and pass without it.

Another attempt should keep a proof until both names have answered otherwise, and call far brokers apart from near ones. It must also spare brokers that allow one connection, and tell mount points apart.
