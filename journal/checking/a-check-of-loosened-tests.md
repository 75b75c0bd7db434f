# A check of tests that had been loosened or replaced

Each of these was compared with its forerunner by a model that had written neither. Where we could, we broke the product to see whether the test noticed.

| test | as strict as before? | what we did |
| --- | --- | --- |
| `TestBrokenRateRevisesItsStation` | No. Every frame raises the counter that it had come to watch, so it passed with the rule deleted. | It now breaks the rate with no frame, and fails without the rule. |
| The tests of a station's orderly stop, which replaced a case on real processes | No. They passed with the goodbye deleted. | The device must now receive the goodbye. The old case still holds, through 60 stops. |
| The pacer's test | Its limits are the same, but it is told which reports are cold, and nothing tested how a partition finds that out. | `TestPartitionIsColdUntilItsSensorsHavePromises` does so, with real planners. |
| The search among distant centres | It had no forerunner, but it took the distance away before it demanded answers. | The distance now stays, as in the partitioned searches. |
| The healed site's excuse for refusals that distance forces | No, since any refusal used to fail. | We kept it. It needs the reason `too_slow`, every blocker known to within two neighbouring samples, no calm of five round trips in the window, and a pass of the same trial without distance. |
| The feeding simulation's excuse for a broken rate | No, since any breach used to fail. | We kept it, and did not widen it. It covers only a linked sensor's rate, after a stop during which the server restarted, and ends at the next exact reply. The known issues list that fault. |
| The slow twin, which replaced the test of quick reads | Yes, wherever the old test went. It allows over 500 ms only after a stopped clock, which the old test never had. | We left it. With 500 ms throughout, 5 of 600 fields fail. |

The twin's seed 201 still dates a sample 777 ms early, which only overstates its age. It fails even if the whole of every stop is allowed for, so a stop is not the whole cause.
From the code, a recalled part keeps the doubt about its station's clock that it was read with, while the twin has the narrower doubt of a later frame. We did not confirm that by a trace.

## A backup refused under load

`TestDiskFromBeforeARestoreServesNoToken` had once got status 503. We could not repeat that in 177 runs, on starved cores or with the process paused. The old log showed that the restore had nothing to do with it.
The request was the first backup, on a healthy cluster. A server is unready after 40 ms without word from a majority, so that a query can go elsewhere in time, and backups and exports followed the same rule.
They have no deadline, so they now wait up to 400 ms for such a moment to pass.
