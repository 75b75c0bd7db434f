# The server beside the publisher hid a pause

**Found by** a tester who read [the change that asks the servers' clocks](a-woken-publisher-showed-an-old-all-clear.md#asking-the-servers-clocks-instead).

**How it showed.** The publisher listed one of three servers, on its own machine, as the default `--server` does. After that machine had stood still, SCADA read the old `no`, six times of six. With a poll for each scan it had read unknown.

**Cause.** The publisher took an address for a machine. But an address can lead to its own machine, as can two, and a load balancer leads to several whose clocks differ.

**Fix.** `GET /v1/clocks` gives the server's own steady clock, and one that it has read from another server since the request came. Each has a name that belongs to one process. At most one of the two shares the publisher's machine, so one response clears a read, and readings are compared only under one name.
A peer of an earlier release gives its wall clock. The header of `/healthz`, the fallback to `Date`, the count of two listed servers and client/clock.go are gone.

**Floor.** Any read may be the first after a pause, so it needs a round trip to another machine. By way of a server that is two hops.

| 8,000 points in 534 reads, seconds | one connection | a connection for each |
| --- | --- | --- |
| Bare clocks, which were unsafe | 0.5 to 0.6 | 0.7 to 1.1 |
| A barrier for each read | 5.3 to 7.3 | 5.5 to 7.7 |
| Now, through one server whose peers are of the last release | 1.8 to 2.2 | 2.2 to 3.0 |
| Now, if every listed server is of the last release | about 190 | 170 to 240 |

These are two or three runs each, on 32 cores with a load of 60 to 100, where each hop waits for a core.
On a quiet machine of 32 cores, with three new servers and three runs each in turn, the second hop about doubles the time of a scan with a connection for each read, and triples it otherwise:

| servers listed | bare clocks, one connection | now | bare clocks, a connection for each | now |
| --- | --- | --- | --- | --- |
| One | 0.29 to 0.32 | 0.76 to 0.86 | 0.43 to 0.47 | 0.94 to 0.99 |
| Three | 0.31 to 0.33 | 1.00 to 1.03 | 0.46 to 0.49 | 1.05 to 1.11 |

Each listed server asks all its peers, where one request to one peer would do. That was not tried.

**Tried.** The first design had the engine pass a barrier, as for a query, and gave its clock with the losses that its witnesses had found. That is sound, but a barrier takes at least two ticks of 2 ms. It is the commit "Clear the publisher's reads by a barrier". The rounds by which a poll keeps up are 10 ms apart, so they would be no quicker.

**Turned down.** Keeping `Date` for servers of the last release. It names no machine, and hides a second.

## A poll could be old too

**Wrong guess.** A poll that was sent after the pause seemed beyond doubt. But with the barrier, one pause in twelve still gave the old `no`. With no publisher, and before either change, `GET /v1/questions/NAME` at a woken server gave it 2 times in 56.

**Cause.** The server waits for a majority's reply before it shows a question. Its scheduler learns of the pause from its peers' posts, which are on another stream, and the reply can overtake them.

**Fix.** That reply now carries the peer's clock. If this is ahead of what the peer's posts account for, the server waits for more posts. With no pause it never waits. Then 0 of 56 such requests gave the old `no`, and 0 of 24 reads of a publisher. Those counts are too small to prove it, so the tests force the order.

## What it costs, and what is left

- Each read takes a second hop. Where the servers are in different centres, that is a round trip between two of them.
- A publisher that lists only servers of the last release waits for a poll at each read, so one of those should be upgraded first.
- Peers of the last release give no clock with their replies, so a poll can still overtake their posts.
- A lone server has no peer to ask. It counts the pauses that the field has told it of, so a publisher beside it shows an old `no` until then: after 9 pauses of 12, for up to three reads in a row. With a poll for each scan that was 8 of 12. The cure is a round trip to the field for each read, which a link that is billed by the byte would pay for, and was [made later](a-lone-server-showed-results-from-before-its-pause.md).

**Tests.** `TestServerGivesASecondMachinesClockUnlessItIsAlone` and `TestNothingLeavesFromBeforeAPause` replace the expected failure, and fail if a server gives one clock, or if names are ignored. `TestKeepingUpWaitsUntilTheSchedulerHasHeardOfAPause` fails without the second fix, and `TestWokenServerTrailsAPeersClockForAsLongAsItShowsOldResults` checks its signal. known/mended/publisher-lists-only-the-server-beside-it.case now holds.
