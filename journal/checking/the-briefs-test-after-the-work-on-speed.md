# The brief's test, after the work on speed

Each question was written here before machines were borrowed for it. The rule for judging is [the same as before](a-thousand-machines.md#the-rule-fixed-before-any-run).

## Does the cure hold on twenty real machines?

The onset of slow sensors under robbed servers is now valid on ten unseen seeds of ten in virtual time, where it was valid on none. But we chose that simulation's stops and prices to match one failed run.
Real hosts take single cores and delay packets too, and only real machines can say whether the cure meets that. Twenty have shown the same failures as 500, so we begin with twenty.

There are five servers and one sender of eight cores, and 14 field hosts with 71 processes each. The run is six minutes of `day` with all the faults. We choose no machine by a trial.

**It was valid** (2ac1ed57, seed 9301). One server lost 40% of its time to its host, the others 2 to 11%, and the sender 10%. That is less than in the earlier valid run on twenty, so this run shows that nothing broke, and not yet that the cure works.

| | the earlier run on twenty | now |
| --- | --- | --- |
| wrong or late, of 1,080,000 | 0 | 0 |
| bad refusals; worst class | 154; 99.47% | 42; 99.83% |
| field cost a second; kB/s | 10,100; 354 | 9,619; 340 |
| answered; p99 | 88.0%; 574 ms | 89.6%; 446 ms |
| servers ready after the blackout's restart | 6 s | 2.6 s |
| refusals at the blackout | 9.4 s | 4.9 s, of which the power was off for 1.3 |

The loan used 11 core-hours.

## Is five million valid now?

Five million sensors failed in the same class as the brief's test, and two thirds of their refusals were `overloaded`. The engines now do less, the desk no longer holds them up, and callers spread by load. That size does not fit on one machine.
We take the same cluster as before: nine servers and four senders of eight cores, and 16 field hosts of four. It is one run of 80 s at 30,000 queries a second, on a new seed, with no choice among the machines.

### Does covering do harm there?

In that run the typical sum was won by a second try, since the client covers a short query whose home has been stalling. Does that doubling do harm at this size? We ran the same seed again on the same machines, with covering switched off and nothing else changed.

## Does the brief's own test pass now?

The simulation and the run on twenty are both valid, which earns one run at full size. Only that can say whether the margin is now enough with some hundreds of field hosts, and with whichever servers we are given.
We ask for 1,000 machines, take the most that can be had, and spend at most 300 core-hours. It is one run, on a new seed, with no choice among the machines.
