# A frozen OPC UA value passed as new

**How it showed.** A gateway's poller died, and 20 s later its last value answered `sampled_after=now`.

**Cause.** By the standard, the server's stamp is when a value was last known to be right. Common servers put the time of the read there. Only the source's stamp had stopped, and that may rightly stand still for a steady value.

**Fix.** The source's stamp counts once it has moved three times in a row under an unchanged value (`opcua/polling.go`). `stamps=source` says so from the start, and `stamps=server` turns it off.

| option | why not |
| --- | --- |
| Trust the stamp after one such move | A breaker that opens and closes between two reads would then be unknown for as long as it stays closed. |
| Never unlearn | A last digit that flickers looks like polling. Two pauses that each end with a change now undo the lesson. |
| Take the age from when the stamp was first seen | On demand, a poller that died between two rare reads leaves a stamp that is new to the station. |
| Compare it with the server's clock as it is | A controller's clock may be off by hours. The offset is taken from stamps that must lie between two reads. |

**Left.** A value that has never stood still, or that froze before the station started, teaches nothing. Only `stamps=source` covers those.

**Tests.** `TestOPCUAValueWhosePollsHaveStoppedIsUnknown` and `TestOPCUAPollerThatDiedBetweenRareReadsIsNoticed`.

## Two faults in that fix

A tester broke it in both directions.

**The lesson died with its reader.** It was kept in the request, and an edit or a lone server's restart makes the requests anew. A frozen node cannot teach it again, so its value passed as new for good.
The older memory of a stamp from the future had the same fault, and so had the pause for an RTU that closes connections (20 dials in 20 s, in place of 3).
All three now belong to the process, through `line.Learnt`. The key is the server's address and the node's resolved name, and the value is kept unscaled. A scaled one would make an edit of `scale` look like a change under a stopped stamp, which undoes the lesson.
Storing it on disk would also cover the station's own restart. That was not built.

**"Three times in a row" was three times ever.** A steady node with three pulses between reads, or three brief losses of its device, was unknown from then on.

| option | verdict |
| --- | --- |
| Start again whenever a read finds the stamp unmoved | Two readers of one node, or a read between two polls, would prevent the lesson. |
| Start again when the stamp's lag differs from the last read's by over a period, or the status has changed | Chosen. It also tells pulses from polls when reads are rare. |
| Only that | A gateway that polls less often than the period would never be noticed. So six moves whose steps differ by at most a fifth count too. |

The cost is that such a slow poller is learnt after seven polls, where it took three. Evenly spaced pulses that no read sees are the same bytes as polls, and need `stamps=server`.

## A refusal that was lost

The test of a server that refuses discovery hung for 40 s once, and its mock was blamed for refusing before it was asked. But the driver was at fault too.
The library passes a channel's fatal error only to a request that is under way. An early one cost twice `--wait` if the connection stayed open.
If the server hung up, the cause could be a bare `EOF`, even when the refusal came in turn. The session now reads the library's channel of errors. The test runs all four orders 200 times, and three of them failed before.
