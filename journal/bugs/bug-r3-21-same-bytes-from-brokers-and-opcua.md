# Six wrong answers that no affordable reply avoids

These are known issues, and each has a case in `known/`. For each there are two runs in which the station sends and gets the same bytes at the same times.
In the first, all the equipment is sound and an answer is owed. In the second, that answer is false. So a reply that is safe in the second refuses the first.

We count extra reads and brief refusals as affordable, but not refusing a kind of sound equipment for good.

## lost-birth-leaves-no-gap

**Sound run.** A node is born with a = 10, and sends messages 1, 2, 3 and so on, with only its uptime. The value stays at 10.

**False run.** The node sends that birth. It is then born again with a = 90, unasked and on the same connection, as after a change to its metrics. The broker drops that birth, and delivers the new life's 1, 2 and 3.
Data names no life, and `bdSeq` is only in births and deaths. The same works after any message k, if the broker drops the birth and the next k messages.

**Safe replies.** Only a birth, or a report of a itself, can vouch for a. A request for a birth does tell the runs apart, but the birth that answers it starts the same two runs again.
So the station would need a birth in every heartbeat, for ever. That is no mere extra read. It has every node send every metric to every host each few seconds, and makes those hosts start afresh.
A steady metric of a node that cannot be asked would be refused for good. A higher QoS does not help, since nodes publish at QoS 0.

**What we did close.** The runs differ if a request went before the loss. Data after such a request was doubted only if it was a life's first.
It is now doubted too if it ends a silence that began with the request. Requests that were made in that silence no longer end the doubt at once, as if the node had ignored them.
`TestDataThatEndsASilenceSinceARequestMayFollowALostBirth` failed before that. The lead was a simulated run that the change did not cure, seed 7700068 of the search for late changes.

## first-delay-looks-steady

**Sound run.** A node is born with a = 10, and then reports only its uptime for 6 s. The value stays at 10.

**False run.** The value goes to 90 just after the birth, but the gateway hears of that 6 s later. Until then the gateway is in the same state as in the sound run.
So it gives the same reply to anything, and a birth repeats its cache.

**Safe replies.** The station would have to date a only by a's own timestamp. A conforming node leaves that at the last change, so every steady metric would be refused until it moved.
The late change is the first difference, and the station allows for lateness from then on.

## first-list-is-partial

**Sound run.** A source says `json=values.0.v`. The gateway has one tag, T2, and keeps publishing `{"values": [{"id": "T2", "v": 22}]}`. The user means T2.

**False run.** The gateway also has T1, which is first in its full list and steady at 480. It publishes only what changes, so it sends the same messages. The user means T1.
The inventory is the same too, since a sensor's id need not be like its tag's name.

**Safe replies.** Plain MQTT has no request for a full list, and the retained message is just the last partial one. Waiting settles nothing, since T1 may stay steady.
So every source that gives a place would be refused for good, although the released manual offers that form.

## copy-without-a-timestamp-seems-new

**Sound run.** A thermometer publishes a retained `{"value": 10}`. It measures again 3 s later, and publishes the same.

**False run.** It dies after the first message, and the temperature rises. A bridge reconnects 3 s later and publishes its stored copy, also retained.
MQTT does not tell a subscriber who published. The DUP flag is for one hop only, and a second subscription gets the same retained message in both runs.

**Safe replies.** No repeat of a retained, unstamped payload could renew a value. A steady thermometer or a closed breaker would then be refused for as long as it stayed so.
Waiting for several repeats, or for an even pace, does not help, since a failing bridge reconnects on a timer. Only a silence longer than the heartbeat is a sign, and the station acts on that.

## quality-that-was-always-zero

**Sound run.** A gateway's 0 means good, as in OPC UA and IEC 104. A feeder is switched off, so it keeps publishing `{"value": 0, "quality": 0}`.

**False run.** A gateway uses classic OPC, where 0 is bad. It has never reached a meter whose load is 480, and publishes the same.

**Safe replies.** Refusing 0 until the source says `good=0` would refuse every gateway of the first kind on default options.
We also weighed refusing only until the value has moved, or only while it has always been 0. Either refuses an idle feeder, or an alarm that has never tripped, for good. A count of tripped alarms is made of just those.
Other tags do not settle it, since the gateway may have no others, or have lost them all.

## node-frozen-before-its-first-read

**Sound run.** A server stamps as the standard says. A value last changed an hour ago, so each read gives 10, a good status, that old source timestamp, and the present time as the server's.

**False run.** A gateway stamps each poll, and lost the device an hour ago. It puts the time of the read in its own timestamp, and keeps the good status. Each read gives the same.
The station already asks with a `MaxAge` of 0, which this gateway ignores. A subscription is served from the same cache.

**Safe replies.** The station would have to refuse every value whose source timestamp has not yet moved. On a conforming server, that is every breaker and setpoint until it next changes.
Going by the server's other nodes would pass the case, but not a gateway that has lost all its devices. It would also refuse for good the steady nodes of a server that has both polled and reported ones.

## The second reader's verdicts

These come from reading the proofs, the cases and the manual. None of the fixes below has been tried.

| case | verdict | why, and what is left to try |
| --- | --- | --- |
| `lost-birth-leaves-no-gap` | Agreed only where the birth alone is lost. | A request for a birth is a command that disturbs every host, so one in each heartbeat is no mere read. But if k messages are lost too, a node with an even pace falls silent for k turns, and the broker's other nodes may show gaps. Ask for one birth after either sign, and after a jump in a metric that is known only by its alias. |
| `first-delay-looks-steady` | Agreed. | The gateway itself is in one state in both runs, and no allowance covers every lateness. |
| `first-list-is-partial` | Rejected for the case, and agreed for a source that is alone. | The case's inventory also reads `values[id=T2].v`, so two sensors read one entry, which no sound site does. Treat a place whose name another source of the topic chooses as a twin, and doubt the place. |
| `copy-without-a-timestamp-seems-new` | Agreed. | The proof covers an equal copy within a heartbeat. It does not cover a changed copy after a third long silence, which the station chooses to believe despite that sign. |
| `quality-that-was-always-zero` | Rejected. | In the case, the same field is 192 on another topic of the broker, which the proof's sound run lacks. Share that lesson among a broker's topics. For a lone tag, doubt it while both value and quality have only ever been 0 and the source gives no `good`. That pair is a real sign, and one option or the first move ends the doubt. |
| `node-frozen-before-its-first-read` | Agreed. | Every read and subscription comes from the cache, and the sound run is the standard's own. |
