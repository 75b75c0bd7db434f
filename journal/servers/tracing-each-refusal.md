# Tracing each refusal and late reply

**Problem.** A lost server still cost up to 14 refusals, cold starts had late replies, and no rate of flood by stream had nothing late. Margins had been tuned for each.
This time a throwaway build logged when each such reply was received, settled, encoded and read, and each move of a field process.

Runs had 100,000 sensors on 8 cores of a 32-core virtual machine, whose other cores were busy. It was faster than those of earlier entries, so compare only figures on this page.

## Losing a server

`day`, seed 51, with 16 pauses and isolations of 1 s, 2 s apart. Cells are the refusals around the last 13, one run each. Each row adds to the one before.

| change | refusals |
| --- | --- |
| as it was | 64, counting calm moments too |
| An isolated server holds back its answers to pings, and the client gives a second server all its time | 25 |
| Overtime: the planner leaves its refusal as a fallback, and waits 15 ms more for evidence on its way | 24 if only after a stall |
| A peer's links are taken after 24 ms of silence, not 40 | 25 if only after a stall; 10 and 16 with overtime always |
| Only a barrier shows a process to be late, and second tries get rounds of their own | 6 |
| A second try may begin in overtime | 5, 4 |
| **That, back at 40 ms** | 2, 7 |

The causes were four.

- **A returning server took the field.** Before it had applied its backlog every process seemed late, so it called 16 of 20 to itself. The next fault then struck most of the field.
- **An isolated server kept processes** for 400 ms, by answering their pings. The others could not know where those were. That gave bursts of 22 to 27 refusals.
- **Second tries lost their age.** They arrive together, and shared one round at the instant of the newest. One with 30 ms left then waited for a sample that had just begun.
- **The client stopped 50 ms early** once it held an isolated server's `no_quorum`.

The shorter silence gained nothing once those were mended, so it went. Overtime also cut calm refusals from 5 to 11 a run to 2 to 7. In one pair on `adhoc` it answered 98.65% against 98.48%, but
had 63 bad refusals against 7, in a run whose field lagged more. Only callers that hold an interim refusal get it.

**Wrong guess.** That sending every long query again at once mattered. No refusal that we traced came from it, so it stays.

### As landed

Seed 52, with faults of 2.5 s, at 7609ff0. All twelve runs were valid. Cells are all refusals until the next fault.

| | killed | paused | isolated | wiped | rewound |
| --- | --- | --- | --- | --- | --- |
| the server with most stations | 1, 1, 0 | 0, 1, 0 | 0, 3, 0 | 0, 0, 0 | 0, 0, 0 |
| Raft's leader | 0, 0, 0 | 0, 0, 0 | 0, 0, 0 | | |
| two of five | 0, 0, 1 | 1, 7, 2 | 0, 3, 10 | 0, 0, 0 | 0, 0, 0 |
| plain HTTP, from 2 of the cores | 1, 2, 3 | 1, 11, 4 | 0, 0, 0 | 0, 1, 2 | 2, 1, 1 |

Nine restarts in turn had one refusal, 0.8 s after a SIGTERM. It was a count held up by two sensors, like those of calm seconds.
The second of a loss cost 0.87 to 1.11 of the mean, but 1.4 for the pause at 37.1 s. Second 38 was as dear in a run whose pause came earlier.

**Two of five, and a plain caller's pause, miss the target of 5.** Most of those come as the servers return. Each survivor sends the whole backlog, and that probably delays the beats; we did not confirm it.
Asking elsewhere when a query was never begun removed one kind, 10 of 11 in one run. The calls by barrier and overtime are the other two things tried. Sending the backlog from one server was not built.

**A change of limits is still a miss.** Runs of ten changes had 13, 15 and 18 refusals, calm ones included. One change cost 0 to 9. The station is welcomed anew and loses its evidence,
so a round that is past half its deadline can neither keep its instant nor take another. Overtime cannot help with that. [Earlier attempts](changing-sensors-under-load.md) made the copy quick.
What would mend it is to keep the evidence of the station's unchanged sensors across its new incarnation, which touches promises 3 and 4 and was not built.

## Cold starts

| cause | change | by itself |
| --- | --- | --- |
| New selectors were 37% of a server's CPU on a sliced site. | Bitmaps for common label values | 13% |
| A shed line's selector was found on its stream's goroutine, which stayed 600 ms behind. | It gets a goroutine of its own | Measured only with the row above. Site 8 at 9,000 a second: 31 to 419 late became 0, but on a quieter machine. |
| Fresh huge pages took 2 ms each, 17% of the CPU. | The heap is populated at the start | The last row below. It adds about 40 MB to the peak. |
| Replies waited 30 to 50 ms for the writer. The client then asked another server, which doubled the work. | An interim refusal, 65 to 90 ms before the deadline | The second row below |

`trip` on only 6 cores, for 6 s:

| | late | `no_server` |
| --- | --- | --- |
| with the first two changes | 28, 107, 0 | 1,622, 757, 0 |
| interim refusals | 6, 0, 59 | 18, 0, 87 |
| and the heap | 0, 0, 0 | 0, 0, 0 |

On 4 cores, before those two, `GOGC=800` changed nothing: 731 to 2,011 late, against 953 to 1,385.

As landed, on 8 cores:

| | late | answered from the third second |
| --- | --- | --- |
| `adhoc` | 0, 0, 0 | 99.8, 99.8, 99.9% |
| `trip` | 0, 1, 0 | 99.3, 67.5, 97.5% |
| site 8 at three times its rate | 6, 0, 0 | 72 to 80% |

**The last two are misses.** With every core busy the sender's own threads can wait over 20 ms, which no server can mend. `trip` asks 5,000 queries at once, and its field, which has the lowest priority, then falls behind.
Through plain HTTP, from a sender with 2 cores, its start had 1,321 late replies, and the sender was 300 ms behind.

## Floods

One server on two cores had all of `day`, and for 10 s a stream of 200,000 feeder sums a second. Each row adds to the one before.

| change | the flood's late replies, of 2,000,000 | `day`'s |
| --- | --- | --- |
| as it was | 156,894 | 196 |
| Chunks that wait together are shed together, with one record for equal requests | 31,837; 45,958 | 43; 23 |
| A caller is charged for each query that the engine had no time for | 1,143 | 5 |
| One timer for all queries, in place of a goroutine for each | 130 | 2 |
| as landed | 644; 4,866; 2,117 | 6; 16; 2 |
| as landed, at 50,000 a second | 0; 59; 0 | 0; 0; 0 |

The ledger had admitted 80,000 a second while 9,000 were answered, and refusing the rest at their deadlines took both cores.

**The flood's first second is still a miss**, and every late reply of the flood as landed was sent in it. The charge begins only when the first queries fail, over 100 ms in.
In all six runs `day` had at most one refusal a second once the flood had ended. The flood's sender did not ask for interim refusals.
