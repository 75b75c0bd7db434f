# A noisy spell left meters paced

**Found by** the check of the polled connectors.

**How it showed.** Meters lost a third of their replies for a minute. Minutes after the repair, some were still read too slowly to be answered.

**Cause.** A trial of a shorter pause that was lost by chance put off the next for 512 replies, and then for 32,768.

**Fix.** A needed pause loses nothing once it is kept. So a loss at the full pause shows noise, and failed trials do not count for 16 replies after one.
That alone left 9 seeds of 2,000 slow, and failed the real case twice in three runs. So a lost marker is noise too, and during noise a trial has no pause at all, and may be a marker.

**Test.** `TestNoisySpellLeavesNoPause`, which is seeded.

**Wrong guess.** I first counted a trial that left late as noise. A meter that needs 800 ms then lost 40% of its samples to trials.

`bracket check` also left the pause out of the period that it asks for, and now adds it (`TestTimeThatARequestTakesIncludesItsPause`).
Two pauses for each value were not enough: a value that changes during one is read a third time, and a third of the questions were still refused. It allows three.

## One outage then passed for noise

A tester of the connectors found that a meter which needs a pause was unknown for 8 to 11 s after an outage. Any silence counted as noise, so the station tried no pause four or five times, and lost each request.

Once a trial on a quiet line has shown that the pause is needed, noise takes two losses with a reply between them. Such meters are now answered after 4.5 s.
`TestOneFaultDoesNotHurryAMeterThatNeedsAPause` failed before. Two faults within 16 replies still bring those trials.
