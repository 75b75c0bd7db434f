# One connection a line

**Problem.** The [first device layer](reading-real-devices.md) opened a connection for each unit and period, and closed it at any error.
Against mocks of habits that users of other products report, it gave wrong answers and lost healthy devices. No physical device was tried.

| the mock's habit | df31a54 | now |
| --- | --- | --- |
| A gateway hands a reply to whichever connection asked last | 32 of 126 replies held another register's value | 0 of 132 |
| One of four units is dead, and the gateway waits 1 s for it | 8 of 22 queries over the others answered | 28 of 29 |
| A read comes 650 ms late, and then the uplink is cut | answer [27.84, 47.84] for a sample of 52.7 | refusal [17.8, 57.8] for 52.65 |
| A controller with five sessions refuses our login | 5 sessions left open | 0 |

The wrong guess was that closing a connection loses its late replies. A gateway hands them to the next one, whose numbers began again at 1.

## Modbus

The library numbers requests for each client, out of our reach, so the frames are now written here, in about 100 lines.
A timeout no longer closes the connection, which by itself cures devices that ignore a new connection's first second.
With the numbers held constant, the test of a handed-over reply reads register 20 as register 400.

Sharing a connection lets a dead unit hold up the rest. Samples of the live unit in a simulated hour, beside two dead ones:

| | dead units are silent | the gateway takes 2 s to say so |
| --- | --- | --- |
| tried every period | 1,200 | 720 |
| rested nine times as long as they held the line, waiting 5 s for each | 3,030 | 3,224 |
| and waiting 1 s on a fast line (chosen) | 3,218 | 3,222 |

The short wait also cuts each gap from 5 s, which makes a sensor unreachable, to 1 s. A unit whose reply turns up late gets the full wait.
A unit is rested only while others answer. Otherwise an outage of the whole line would be followed by up to a minute of needless rest.

Sending several requests at once would fill a slow link, and was not built: a serial gateway would only queue them, and nothing tells the two apart.
RTU frames have no numbers. Without a rest after a missed reply, the test reads register 20 as register 400 there too.

## Late reads and `max_rate`

| option | why not, or why |
| --- | --- |
| Drop every read that takes over a small part of its period | A 900 ms link at 1 s would still give nothing. |
| Send each sample's times to the servers | Tightest, and needed for reads on demand, so `Reply` carries them. For periodic samples it changes all the evidence, to tighten only silent sensors. |
| Double the step for sensors with a source (chosen) | One function. It holds for any reply within its period. For a later reply, or a value with an age, the driver checks the times and drops the value if they do not prove it. |

At a period of 1 s, a 900 ms link answered 26 of 26 queries with a 3 s deadline. A 2.4 s link answered 18 of 18 at a period of 3 s, with 6 s.
At 1 s it gives every third sample, and answered 1 of 4 with 8 s. Filling the gaps was rejected unbuilt. The last value would break `sampled_after`,
and the next would put a value beside other sensors' from 4 s before it.

## Smaller choices

- **Scaling** uses `big.Rat` and rounds once. It was not worth a faster path: one process read 2,000 devices of 10 scaled registers each second, behind 300 ms, on 0.28 cores and 176 MB.
- **A refused read is halved,** and that is remembered for 10 minutes. One mechanism finds both a limit on size and a wrong address. The first version asked for each point alone, after asking for the whole, in every period.
- **A heartbeat** proves a change only between two reads. So after a long pause a different value proves nothing recent, and the register is read until it moves again.
- **gopcua 0.9.5** copes with a wrong server clock and with certificate chains. Its client still cannot close a session whose login was refused, so the session is opened on its channel directly.
  It takes only a bare TCP connection, so its bytes are counted by the kernel.
- **An OPC UA value's age** was thought to need two wall clocks. It needs one: the reply carries the server's own time. The server's stamp is used before the source's,
  which by the standard stands still for a steady value.
