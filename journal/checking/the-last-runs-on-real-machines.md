# The last runs of the round on real machines

Each question was written here before machines were borrowed for it. The rule for judging is [the same as before](a-thousand-machines.md#the-rule-fixed-before-any-run).

## Do the cures hold against real thefts?

The runs on 500 machines failed while hosts took time from a server or the sender. The cures were shown on one machine, by stopping and continuing processes.
A real theft takes single cores, and delays packets too, so only real machines can say whether the imitation was fair. Twenty machines showed the same failures as 500, so we use twenty.
The run also rehearses [the table of where the time goes](where-the-time-goes.md), which needs each machine's own cores and clock.

**It was valid** (92b19a76, seed 9901), on machines that were robbed more than in any failed run: two of the five servers lost half of their time throughout, and the sender 7.6%.
It had six minutes of `day`, 994 field processes on 14 hosts, and all the faults. We chose no machine by a trial. It was one run, and the two earlier rehearsals had other seeds and machines.

| | the two earlier rehearsals | now |
| --- | --- | --- |
| late, of 1,080,000 | 171 and 1 | 0 |
| bad refusals; worst class | 1,224 and 792; 93.4% and 97.1% | 154; 99.47% |
| field cost a second; kB/s | | 10,100; 354 |
| answered; p99 | | 88.0%; 574 ms |

The blackout's refusals lasted 9.4 s, since the servers were ready only 6 s after their restart. We gave the machines back before we saw that the sender's files had not been copied, so only its printed report is left.

## Is five million valid with that client?

Nearly all the late replies of [the earlier runs](nine-servers-under-pressure.md) were at senders whose machines were frozen, and the client now reads what has come before it gives up. Five million sensors do not fit on one machine.
We take nine servers and four senders of eight cores, and 16 field hosts of four, with no trial to choose among them. The run should also show where the time goes at the largest size that nearly works.

**It was not valid** (105e4338, seed 9911, 80 s). No reply of 2,399,738 was wrong. 510 were late, where senders that lost as much time had had about 55,000. Nearly all were at one sender, which lost 28%.
What failed most was the sums with deadlines of 200 ms, of which 88 to 98% were good in each ten seconds. Of all queries after the warm-up, 96.3% were answered. Two thirds of the refusals were `overloaded`.

| in the steady 50 s, percent of the cores' time | computing | sending | on disk | stolen | idle |
| --- | --- | --- | --- | --- | --- |
| servers | 32 | 20 | 0 | 23 | 26 |
| field hosts | 25 | 19 | 0 | 15 | 41 |
| senders | 8 | 15 | 0 | 31 | 47 |

| ms | limit | took | network | hearing a majority | the engine's turn | computing | vouches and probes | other partitions |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| typical | 4.1 | 121 | 10 | 19 | 10 | 0.2 | 62 | 19 |
| slowest 1% | 66 | 366 | 15 | 21 | 48 | 1.2 | 141 | 191 |

Every sensor had been heard after 8.2 s on half of the field hosts, 10.0 s on 90% and 10.8 s on the last, which was losing 39% of its time.
Three servers lost 36 to 53% of theirs. A client can avoid such a server, but a query about a divided site needs its partitions' copies too, and a majority. Those two waits take 38 ms of the typical query, against 10 on the undivided site above.
That is the likely reason why the cure for 100,000 sensors does not carry over, and we have not proven it. We did not repeat the run.

## Does the brief's own test pass?

The causes of the two failures on 500 machines are [traced and cured](a-thousand-machines.md), and the cure held on twenty. That earns the one further start. The table of where the time goes needs the full size too.
We ask for 1,000 machines, and take the most that can be had. It is one run, on a new seed, with no choice among the machines.

1,000 machines were refused again, so the run had 500. It used 138 core-hours. **It was not valid** (f2054367, seed 9902). No reply of 1,080,810 was wrong, stale, backwards or dropped.

| | the two earlier runs on 500 | now |
| --- | --- | --- |
| late | 1 and 6 | 2 |
| bad refusals; the one class that failed | 339 and 314; 98.9% | 379; 97.5% |
| answered after the warm-up; p99 | 93.5 and 91.1%; 438 and 650 ms | 93.6%; 476 ms |
| field cost a second; kB/s | 10,083 and 9,769; 355 | 9,774; 345 |
| refusals at the blackout lasted | 5.7 and 14.2 s | 8.1 s |
| time stolen from the five servers; the sender | | 8 to 55%; 7% |

Neither cured failure came back: no class failed after the blackout, and no query ended with `no_server` outside it. Two others showed.

- **Sums of 200 ms failed from 30 to 40 s,** which is when 5% of the sensors turn slow. Field cost goes up eightfold in that second. Three servers were then losing 20 to 57% of their time, so every majority had one of them.
  On twenty machines, with two such servers, the worst class was 99.5%. The file of replies was too large to copy, so we cannot say how many of the 151 bad refusals came from which server.
- **Two answers reached the caller 37 and 59 ms late,** in the same fifth of a second. The sender's machine was losing up to a third of its time, but its witness saw no freeze of over 10 ms then.
  The first query neither made a second try nor gave up, so its timers cannot have run. The likely cause is a theft of the one core on which those queries waited. That is inferred.

We did not run it again. The one further start is spent, and nothing was changed that would give another run a better chance.

**Wrong guess.** After the valid run on twenty we expected 500 to pass, since the field hosts had never mattered. They did not matter here either. One valid run had only shown that the margin is thin, and not that it is enough.
