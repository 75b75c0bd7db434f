# One command for a run on many machines

## The problem

[Most large runs](centres-and-partitions-on-real-machines.md) were spoilt by the harness and not by the system. The start time was a guess: one run began before its build was copied, and one of five million 50 s before its import ended.
Faults were timed by hand, and one run could not be judged because its parting's end was known only to 3 s. A lost machine could not be told to the judge, and a loss of power erased the cause of a late reply.

## What we chose

**The first sender announces the start.** It already has the administrator's token, so it can see when the servers are ready. The servers could have carried the exchange, but they are what the faults strike.
It has a server's certificate, since that is the only kind with which a party can listen.

**Logs give the times, and orders give the right.** From logs alone, a server that crashed would look like a kill, and three that crashed together would excuse their own blackout.
So each outage uses up one order, and any that is left over on either side fails the run. The window of 90 s comes from the minute that an order took on 1,000 machines.

**The keeper pings, and not the station.** If a station's own links decided what was a cut, a link that was slow to return would excuse itself.

| way to see a parting | on 1,000 machines and five servers | |
| --- | --- | --- |
| Connect to every server 15 times a second, as before | 75,000 connections a second | It was bearable only on the parted machines, which had to be known beforehand. |
| Ping one server ten times a second, and all of them only in silence | 10,000 pings a second | Chosen. A start is seen within 0.1 s, and an end within 25 ms and a round trip. |

The pings are not counted as field bytes, but they do take some of each server machine's CPU. We have not measured how much.

**A server syncs a sign of life ten times a second.** Nothing can be written at a loss of power, so the start of an outage is the last sign. That errs early, by a tenth of a second and one sync.

**A clock fails the run only when it is proved wrong.** An offset is known to half a round trip, which between centres is more than the allowance. Too small an allowance can only make the judge stricter.

## Two trials on one machine

Each had 10,000 sensors and 300 queries a second, and was run once.

- With 45 hosts and a divided site, one server was killed, then all three, and then a field host for good. The kills at 32 and 42 s were logged at 31.9 to 42.0 s. With `--lost` the run was valid.
- With 24 hosts, one in a network namespace of its own, that host's link was down for 15 s. The log had the start 17 ms late, and the end 6 ms late. The run was valid. Without its order it failed, with 1,858 bad refusals.

## What is left

- None of this has run on separate machines, nor through a real loss of power.
- A station's link that drops while the pings still pass is not logged. It excuses nothing, but fails the run only through the replies that it spoils.
- If a field host is lost within a second before its server loses power, its last ping is not logged. It is then judged as cut off too early, and replies that used it count as dropped.
- A server that the kernel kills for lack of memory, within the window of an order that has not yet struck it, uses up that order. The ordered outage then has none, so the run still fails, unless the two overlap.
