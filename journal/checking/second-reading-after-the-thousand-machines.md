# A second reading of the tests that changed after 18e0d2d6

Someone who wrote none of these changes read every test, case and judge that was removed, replaced or loosened since 18e0d2d6.
Where a test was rewritten with other limits, the old one was also run unchanged against the new code. All eight of those passed, so no rewriting had hidden a failure.

## Weaker, and restored

| change | now |
| --- | --- |
| The tests of a narrow link watched for 13 s after a jam, where it had been 25. | It is 25 again. |
| The tests of a restart of the field asked for 80% before it, where one had asked for 90%. They judged nothing until up to 13 s after it, where it had been 10. | All ask for 90% before, and for 80% from 10 to 15 s. The new rule for each later second stays. |
| The real case of a shared link had its deadlines changed from 5 s to 1 s. | Each has a case. The one of 5 s held in its one run. |

## Fair

| change | why |
| --- | --- |
| A field host's parting that nobody ordered is a note, and no longer a flaw. | It gives no fault to the judge, so its refusals count as bad. A run can now be valid with one, so publish the notes with its figures. It is still a flaw if a server is down unordered, or if no host reaches one. |
| Hosts ping the servers in turn. | A cut may be logged as ending 25 ms later for each server that is down. The contract excuses 3 s after it anyway. |
| The plain sender waits for its earlier tries before it takes a refusal, and gives up sooner if no server has its query. | The judge is unchanged, and any script could do the same. But it is a better caller, so its figures do not compare with earlier ones. |
| The audit opens an aged query's window earlier. | That is the promise. It takes the lesser of the age asked and the age stated, and two doctored replies test that. |
| The checker judges `spread`. | It is new, and gets no allowance for skew. |
| The known bug of a slow probe is shown on eight seeds, and not one. | Any of them may show it, but the control must hold on all. |
| The engine of the test of a heavy client takes 15 µs over each of its queries. | Admission now goes by measured time, so a flood that costs nothing is rightly let in. The quiet caller still may not wait at all. |
| Urgent probes may wait on a link with no queue. Stills count from the site's start. A lag gives a caller with an interim refusal more time, and it may get a second one. | Each follows a change of design, and has a test of the new rule. |
| The known bug of a wide refusal between centres lost one of its two seeds. | That seed is now answered, and the other still shows the bug. |
| A planted bug of older instants is caught by a unit test, and no longer by the search. | The search had stopped finding it. The bug is the same, but the search reaches less than it did. |
| A silent sensor is told of within 1 s, and stills are played on eight seeds. | Both are stricter. |

## A planted bug that got away

The bug in which a device's signals hide a lost report was caught only by four named seeds. A change of timing had moved all four, as their comment had warned.
About one seed in 50 shows it. Three new ones were added, but the bug is now caught by a test of the hub, which needs no seed.

That search also found seed 234, which fails with no bug planted: a linked sensor is refused 10 s after the faults end. No reply is wrong.
It is one seed of the first 500, and 18e0d2d6 has none among those. It proved to be [an old bug](../field/the-sensor-link.md#an-old-stop-that-kept-a-sensor-unknown), which is fixed.
`go test ./internal/lab/sim/chaos -run OverTheSensorLink -seed 234 -seeds 1` showed it at 5d4b80e7.
