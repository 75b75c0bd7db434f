# A forked Python worker could hang, lose its server, or read another's answers

**Found by** the check of the clients. The hang had also stopped a run of CI.

**How it showed.** Four cases have one cause: the client guessed at a fork afterwards, from the process id, and then threw away all that it had.

| case | what the child got |
| --- | --- |
| `forked-child-hangs-on-a-warning` | Sockets were dropped unclosed. The warning about that imports `tracemalloc`. A child that was forked during that import gave the same warning, and waited for ever on the module's lock. |
| `forked-child-cannot-look-up-names` | `getaddrinfo` ran outside the gate that forks wait for, so a lock of the C library stayed held. |
| `forked-child-forgets-addresses` | It lost the parent's addresses, and so needed a name server that was down. |
| `reused-process-id-crosses-answers` | With an ancestor's process id, it kept that ancestor's connection and its unread reply. Each question then got the answer to the one before. |

**Fix.** `_forks.py` now holds all that concerns forks. A process is known by its id and a count of forks. The gate covers lookups too.
`_kept.py` owns the idle connections, serves only the process that made them, and closes them however it ends. A name keeps its addresses in a child.

**Tests.** `tests/test_processes.py` has one for each case, and all four fail on 8a76d5be. Every forked test now has a limit of 30 s, and the suite has one of five minutes.

**Cost.** A fork waits up to 0.25 s for a lookup.

**Rejected.** A `__del__` on each connection would not do, since the collector may finalize the socket first. An unbounded wait for lookups would let a dead name server hold each fork for 5 s.
The bound leaves a small window: a lookup that has run for over 0.25 s can hold its lock for some microseconds as it ends. Under TLS, that child still has its parent's addresses.
