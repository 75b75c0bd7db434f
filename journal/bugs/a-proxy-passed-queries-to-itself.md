# A proxy that named itself used up its files

**Who found it.** The check of the reports and tools.

**The cause.** `bracket proxy` reads `BRACKET_SERVER`, which may name the proxy for the machine's scripts. With `--no-stream` it then passed each query to itself. Each hop took under a millisecond, and `spent_ms` is rounded down, so the deadline never ran out.

**The fix.** A proxy does not start if a server's address is its own. It also sends `Via`, and refuses a request that has it, which covers another spelling of the address and two proxies that name each other.

**What it costs.** One proxy can no longer stand behind another.

**The test.** `TestNoQueryGoesRoundBetweenProxies`.
