# Deadline margins

A reply must reach the client by its deadline, whatever the engine, the disk or a peer is doing. So the HTTP handler
has its own timer, and a true refusal that needs none of them: the aggregate of the physical limits. Three times follow
each other: the engine's, the handler's, and the client library's.

The first margins for a 200 ms query were 17, 12 and 5 ms before the deadline, sized for a network. That guess was
wrong about what takes the time. In the first whole runs, on a 32-core machine at a load near 90, timers fired 7 ms late
at p99 and 25 to 60 ms late at p99.9. The engine's tight refusal lost the 5 ms race to the handler's loose one, and
replies were late.

The rule for a valid run counts a sensor as prompt only if its round trip leaves 50 ms spare, so up to 50 ms can go to
margins without losing a required answer. Margins in proportion to the deadline (200 ms of a 1 s query) were considered
and dropped for that reason. The engine now has until 35 ms before a 200 ms deadline and the handler until 25 ms; they
stop growing at 40 and 30 ms.

No margin covers a process that gets no CPU for longer than that. `bracket_late_replies_total` shows when it happens.
Shorter stalls turn tight refusals into wide ones, [most of all in `tail`](../planning/refusals-in-tail.md).

## Overload

At first only the server that took a query judged whether the engine was behind. A follower's engine never is, so two
thirds of the load passed unchecked, and a forwarded query did not lose the time that it waited at the leader. The first
run at 30,000 queries a second showed it: the leader's engine was busy throughout, and the followers waited out every
deadline. The leader now screens forwarded queries before they reach the engine.

## Time that the server cannot see

A margin for the way back is no use if the way there has already spent it. Three losses were found or foreseen.

- **A backlog, a stall or a resent packet.** Each line of a stream carries the client's clock. The server keeps the least
  difference from its own, and takes any more than that off the deadline. This came with the stream and was not measured apart.
  The first version never forgot that least difference, so a client that had slept for 3 s was refused from then on. It now lasts a second.
- **The table of descriptors.** An HTTP/1.1 caller opens hundreds of connections at a cold start, and had late replies in the first
  0.4 s. In a loop of `dup` calls, those that made Linux double the table took 92, 40, 38, 25 and 15 ms. A server now grows it once, at its start.
- **The client's own margin** had three special cases, for storms of reconnection that a stream does not have. It is now narrow
  while a ready server owes the only reply, and wide otherwise.

Still open: on a 4-core machine, a leader's two collections in the first half second of a cold start took 30 and 37 ms, which is
more than the 25 ms that it keeps back.

So the Go client now asks followers, and the leader only when none is ready. In runs on 38 and 46 machines, 15 and 13 queries of a
cold start got no reply in time, while plain pings to the leader's machine took up to 68 and 44 ms and those to followers stayed fast.
A follower's own timer refuses on time whatever the leader suffers. A plain HTTP caller that picks the leader is still exposed. [The cold start](../planning/the-cold-start.md) takes this up.
