# Proving the servers that have no leader

**Problem.** The design without a leader had been modelled apart from its code, with no changes of servers, trimming, clocks or
liveness. The old simulation could not have told if it was wrong. Its clock faults moved no sample, it judged readings by `explain`,
which is read afresh, and `replay` had one server and so could not count what a loss costs.

## Choices

**One runner.** `replay` now drives the simulation's world, with encoding, drift and the inner checks off. A lone server took 54.8 s for 50 s of
`failover` where the old runner took 54.0, and cost 8,208 a second against 8,205. Three servers take about 1.4 s for each second.

**What a reply rests on.** Three ways were weighed, and one was built.

| way | why not |
| --- | --- |
| Questions about one sensor, whose bounds are its interval | An interval does not say which report it came from. |
| Bracketing each reply between the tightest and widest evidence in its window | It needs every store at every step, for instants that are not yet known. |
| A hook where a round tallies a part | Built: one test of a nil pointer for each part. |

The hook also gives the sample numbers, so the simulation can demand that they were current together. That is how the seeds showed the wrong samples below.

**The model is the code.** A Spin model would have been a second text to keep true. Instead a beat is made at the moment that it is delivered, timers are moves,
and times are hashed only by their order against open barriers. That searches about 20,000 states a second.

| bounds, with one query | states |
| --- | --- |
| 3 servers, two batches | 1,205,150 |
| one batch and a late beat | 139,359 |
| one batch and a trim | 29,001 |
| one batch and a restart | 10,111,479 |
| one batch, 3 servers to 2 | 12,386,710 |
| one batch, server 1 replaced by 2 | 19,555 |
| a new inventory, two queries | 89,822 |
| one batch, 2 servers to 3 | 24,048,360 |

The two longest were searched before the last fixes, and not again. Five and six servers, and faults in combination, have only random walks. The model's first alarm was its own mistake, and worth having: it let
a copy skip the source's barrier. A joiner that changes source keeps the positions that it skipped to, and only that barrier makes the new copy cover them.
The code had the barrier for another reason. It now says both, and a test pins it.

**Planted bugs are edits.** Rewriting messages could not plant "counts a restarted server as heard". `go test -overlay` plants 24 in the real source.
Five are caught by the simulation, seven by the model, and twelve by a directed test. Random search is not enough. A restarted server that copies nothing
passed 300 seeds, and is left to the model. A snapshot that keeps older evidence was caught by seed 168, and by none of 300 after other changes, so it has a test of its own.

## What was found

**A lost batch.** The full searches passed, and so did 1,500 walks of each kind. With 20,000, two failed. A stream was retired by servers that had not yet heard of a
new member, and that member went on without it, because it copied afresh only if it knew of the stream and of not being listed. A retirement now says how many entries
there were, and any server that has fewer copies afresh. All 80,000 walks then passed. No seed of the simulation had shown this.

**Wrong or old samples.**

| how often | what happened | fix |
| --- | --- | --- |
| 3 in 600 | A station's clock was first related after its machine had stood still, and was run backwards to an instant before. | Before a relation begins, the clock may read as late as it did then. |
| 1 in 2,500 | After a server stood still, queued beats showed only part of the loss, and their frames seemed to come from the future, so after it. | Frames in a beat that spans a loss relate no clocks. |
| 1 in 2,500 | A frame waited for its predecessor through the loss, and then narrowed the widened relation again. | A loss marks the waiting frames. |
| 1 in 2,000 | A server that had stood still passed old frames to one that had since restarted, which was then 0.7 s wrong on every station. | A peer's times count only from when its clock was first related. |
| 1 in 20,000 | A station's clock stood still while its relation was wide. Nothing was contradicted, and the narrowing reached back. | A large narrowing counts as a new beginning. |
| by argument, then a test | That restarted peer could also pass the other's barrier, knowing nothing of the loss. | A new peer is a witness only once an old one has answered since. With none left, all relations go. |
| 7 in 600 | After a blackout, a station that a second copy had displaced came back under its old, lower incarnation. | It takes the new generation's lowest. |

Demanding answers found these.

| what happened | fix |
| --- | --- |
| Every new inventory crashed the node: a slice was cleared in the statement that read it. | Two statements. |
| After every disk was lost, nobody acted on the field's higher generation until a query came, and refusals had lower versions. | Ask again until it is passed, and wait for the field. |
| A barrier begun under a list whose servers had gone never passed, and no other was begun. | Begin another after 40 ms. |
| A server that waited 9 s to be admitted took that for a pause, and asked for a generation 9 s late. | Count from admission. |
| A request for a vouch crossed the station's last frame, and was dropped as a repeat. It showed in 13 of 16 seeds of a rolling restart. | Act on requests after the frames that came with them, and ask again if the first may have been early. Neither is enough alone. |
| An idle process whose link was cut lost its probes for seconds. | The other servers call one that is late to answer. |
| Probes named samples that a stopped clock had yet to take. | The station reads the current one, and the servers forget those probes. |
| A round refused with most of its time left: a probe had waited for the clock, only the instant was wrong, or reading again for an explanation undid its answer. | Plan again, or move on. |
| A round that had waited took the reply to a probe of newer samples for its own. The first guess, that the sensor had forgotten the sample, was wrong: it keeps 64. | A reply ends a probe only if it reaches back far enough. |
| A second copy ran for 45 ms and shut an idle station out for good. Only the answer to a ping told of that, and its process was too busy to ping. | Orders tell of it too, while any station is missed. |
| After a loss of time, a dead process was dated 7 s ahead, and its successor waited that long. | No peer's time is later than now. |
| A second copy's snapshot was lost, and its later frames waited. A server that copied then followed the dead copy for good, and the rest the real station. | A frame waits only so long for its snapshot, on every server. |
| By argument: a server added and removed between two readings of the registry stayed on the list. | Follow the registry again after a peer's lists. |

## Refusals when a server is lost

In `failover` on three servers, kill, pause, wipe and rewind each added 0 or 1 refusals, but isolation added 158. The isolated server called itself ready for 400 ms,
so callers left their queries with it. It now says at 40 ms that it is not, and still keeps them. Then a server that came back refused for a moment as `too_slow`: it had
learned its own absence as the field's round trip. On 2,000 sensors at 600 queries a second that made 23 refusals in 80 losses. With those batches left out there were 2 in 125,
and 4 in 125 losses of two servers of five.

The rest is not zero. The one that was traced had been started again on another server with 80 ms left, about a new instant, and its probe came too late.
So the test allows one for each loss, and none for a rolling restart or an inventory.

With all of that, `failover` at full size on three servers gave this, from each fault's start until 3 s after its end. The figures in brackets are without the faults.

| fault | refusals | first second's cost | dearest second's |
| --- | --- | --- | --- |
| kill | 1 (0) | 10,345 (10,135) | 15,263 (10,135) |
| pause | 2 (0) | 7,818 (7,516) | 16,617 (8,306) |
| isolate | 10 (0) | 7,817 (6,765) | 11,740 (7,314) |
| wipe | 1 (2) | 6,916 (6,841) | 18,585 (7,407) |
| rewind | 0 (2) | 7,027 (6,758) | 16,577 (8,233) |

So the loss is cheap, and some later second is not. A server that returns has copied evidence but has missed demand, which is the likely cause and was not tested.

## The long runs

20,000 seeds judged 2,529,474 answers and 2,515,294 refusals, and three failed: the wide relation, the process dated ahead, and the first item below.
After those fixes 10,000 new seeds had one failure, the lost snapshot. Each long run has found something, so more would too.

## Not proved

- In 1 seed of 20,000, a sensor still counted as bad 6 s after its station came back from a second copy, and one query was refused. The cause was not found.
- Generations are checked only by the simulation. Servers that apply the registry's log very late could keep an old generation going under an old list of servers.
- A loss of time shorter than a round trip is absorbed into the peers' relations. A later barrier with a quicker trip then allows for too little, by at most that much.
- A field machine that stands still cannot be told from a slow link. Closing that would put each frame's whole delay into the doubt, on every site. The simulation lets its sample be later than the others'
  if the query began before the machine went on. A later seed joined samples 0.25 s apart just after a stop of 0.3 s. So a frame that seems over 0.2 s late now widens the relation
  until the next prompt one. Shorter stops remain, and what this costs on a real link with that much jitter was not measured.
- Two machines that lose time, and a lone server that does.
- The real network and HTTP handler. The simulated caller only imitates the client library.
