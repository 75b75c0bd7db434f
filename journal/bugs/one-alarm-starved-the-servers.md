# One alarm with `--each` starved the servers

**Found by** [a new user's walk through production](../checking/a-new-user-in-production.md), with 500,000 transformers and three servers on three shared cores.

**The cause.** It needs a silent field. With 480,000 sensors that spoke, the alarm took about half a core, and the servers stayed ready. With 500,000 that did not, their use rose from 0.6 cores to 2.8 of the three, and one was unready for a moment.
Every silent sensor may pass the test, so each of a round's queries lists them all, in each partition's report and again when those are joined. The load ended with the last round's deadline, 15 s after the question was removed.

**The fix.** A question with `each` may have 150,000 sensors, which is about the most that has been seen to work on such a site. A larger one is refused at once, with its size and the limit.
One that is stored already, or has grown, is still asked, since an upgrade must not blind an alarm.

That first refused every edit of such a stored question too, even of its severity, which the release allowed. An edit is now taken unless it has more sensors than the stored question has at that moment.
`TestStoredAlarmForEachOfTooManySensorsTakesAnEditThatAddsNone` shows it.

**What is left.** Several such alarms still add up. Lists that stop at a bound would cure that, but the alarms' rules need to know that a list is whole, and we did not change them.

**The test** is `TestAlarmForEachOfTooManySensorsIsRefused`.
