# A dead meter was never counted as unreachable

Found by the check of clients' records. A periodic meter that hung or was switched off stood at its limits, but no reply, `status` or metric counted it,
so `BracketSensorsUnreachable` never fired. Nor was a cut sensor counted if no question needed it.

There were two causes. The driver turned a read with no reply into a bad sample, and the station took its signal for a sign of the device.
And a station told of silence only in a frame that it sent for another reason.

A read with no reply now leaves the sensor overdue from when it was first due. A station looks for overdue sensors every 2 s or so, and speaks when one
has been so for 4.5 s, so that servers know by the time that it is unreachable. `TestSilentSensorIsToldOfAtOnceUnasked` shows both.
It costs one frame for each fault, and one for each recovery.

## Three things restarted the count

The second check of the record found the first, and new seeds of the simulation the last.

- **A station's restart.** Its snapshot said that nothing was silent, since it had only just begun to listen. Servers now keep a sensor's silence until
  a station has heard that sensor, and ask the new start twice a second until it has said either. `TestSilenceOutlastsARestartOfTheStationUntilTheSensorIsHeard`.
- **A restart of all servers.** The station then reads afresh, and forgot with its samples since when a device had given no reply. `TestDeadDeviceStaysSilentWhenTheServersHaveForgottenAll`.
- **A copy between servers.** It left out when the station last spoke. The new server counted its on-demand sensors later than the others did, and went on widening
  them by their rates after they should have stood at their limits. `TestCopyOfASilentStationDoesNotRestartItsSilence`.

## And two more

The third check of the record found the first, and suspected the second.

- **An edit.** A new inventory took every station that it could not copy to have been silent only since then, even one that it had not touched.
  It also forgot which of that station's sensors were silent. Both are now carried over, a sensor's as long as its source is the same.
  `TestEditBringsBackNothingThatIsSilent`.
- **A link that was held up.** A station tells once for how long a sensor has been silent, and the servers counted back from when that arrived.
  A meter that died during a hold of 9 s was missing from the count in 15 of the next 24 replies. They now count back from when the frame left.
  `TestNewsOfASilenceThatWasHeldUpDoesNotRestartIt`.

## Meters behind a hung gateway

A check of the core restarted the server while a gateway hung. Four of its five meters left the count for 5.5 s. Their requests wait behind the first, so they had never
had a read with no reply, and the station read afresh from no silence. It now keeps the silence of any that has missed a period.
`TestReadsThatAreHeldUpStaySilentWhenTheServersHaveForgottenAll` shows it. The first draft asked the driver for each device's last turn, which it may not have after a new list.

## What cannot be told

When all servers restart and a station is not heard, nothing is left that knows for how long it has been away. It is overdue from their start.

A *simulated* station can be cut off or down while the rest of its process goes on. If nobody asks about it, that looks exactly like health, for any time:
23 s was seen. It is overdue from the first request that it leaves unanswered. A real station has no link but its process's, whose pings show a loss.
A station that was cut 12 s ago and one that was cut 10 ms ago have sent the same frames, so only a heartbeat can tell them apart. One every 3 s was built, and made the case hold.
In replay at a twentieth of full size it raised the field cost by 4% on `lone`, 5% on `storm` and up to 7% on six sites. With no queries it costs a third for each station every second,
where the manual and `TestPromisesLapseAtNoCostOnceDemandHasEnded` promise that only a process's ping is left. It would mend nothing on a real site, and was not kept. Dating the silence from its last frame would call a healthy, idle station
unreachable whenever its first reply is late, which was bug 43.

A later check of a record under faults had the count too low in 36 of 30,812 replies. The examples that were read fit two causes: such an idle station, and a killed process.
That is overdue from the ping that it misses, up to 3 s after its end. Counting from its last message would call a process that has only just died unreachable 3 s early. Neither was changed.

## Real stations under faults and edits

A soak of three servers and three real stations, with field faults of up to 12 s, had the count too low in 527 of 23,304 replies. It had been put down to idle stations, and that was a wrong guess:
these were asked about all the time. Each run of low counts was matched with the faults and edits beside it.

| cause | outcome |
| --- | --- |
| A copy left out how long a station had owed a reply, if an edit had put it out of step. A server that restarted then began the count again. | Fixed. |
| An edit kept that debt only if the reply was already overdue. | Fixed. |
| A station that was out of step was not dated from its process's missed ping. | Fixed. |
| A new generation, after a blackout or when a lone server is joined by empty ones. | Left. Most servers, or all, have nothing that says how long the station has been away. |
| The majority was paused while the station was lost. | Left. The count begins when the servers can hear again. |
| Two `overloaded` refusals left out sensors that were out of service. | Not traced. |

`TestEditsAndCopiesDoNotRestartAStationsSilence` tries edits and copies in several orders. The fixes send nothing to the field:
replay of the built-in grid, at a fiftieth of its size on three servers, cost 241 a second before and after.

The same two seeds then had 630 low counts in 26,462 replies, so the total did not fall: which faults fall together differs from run to run, and blackouts make most of it.
Of those, 428 followed a blackout, 156 a paused majority and 39 a lone server's new peers. The other 7 were within 0.15 s of the check's limit. The runs of low counts
that followed only an edit, or an edit and one server's restart, had 158 replies before and did not recur.
