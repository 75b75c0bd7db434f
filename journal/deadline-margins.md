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

## Overload

At first only the server that took a query judged whether the engine was behind. A follower's engine never is, so two
thirds of the load passed unchecked, and a forwarded query did not lose the time that it waited at the leader. The first
run at 30,000 queries a second showed it: the leader's engine was busy throughout, and the followers waited out every
deadline. The leader now screens forwarded queries before they reach the engine.
