# No fixed price for a query

## The problem

Beside [the gate](admitting-by-measured-time.md), each query was still charged 15 to 60 µs, and a search for sensors was charged by its counted steps. Two simulated overloads in 144 failed.

## Why those failed

The journal had blamed the gate's window. A trace showed that the engine replied to all of a round's 900 queries in one turn, and did nothing else for 150 to 300 ms.
These are 24 floods of one question on an undivided site. Each row adds to the last.

| change | the others' worst loss | late |
| --- | --- | --- |
| Before, in 8 such floods | 5.2% | 0 |
| A round replies in pieces. | 1.0% | 297 |
| The gate shortens a queue that can no longer get in, and a round replies to the soonest deadline first. | 0.8% | 0 |
| Such a round's turn goes by its deadline, and not by its age. | 0 | 0 |

The late replies came from 2,800 queued queries whose patience ended together. Each newcomer that is refused now takes the last of them along.
Of 144 new seeds of all kinds, none failed, and no flood cost the others an answer.

## The price of a query

A server of two cores was offered 250,000 copies of one question a second. These are single runs.

| the flood | answers a second, with the price | without | the others answered, with | without |
| --- | --- | --- | --- | --- |
| One name | 71,900 | 89,800 | 100% | 99.7% |
| 1,000 names | 36,300 | 76,000 | 98.4% | 98.2% |
| 1,000 names, in four partitions | 58,100 | 67,400 | 99.4% | 100% |

So the price is deleted. It had also divided the time between two floods by priority, which the windows alone do not, since they all grow and shrink in proportion.
An owner that has more than its share of the places for known questions now aims at a shorter time.

## The price of a search

It held new sums to 297 a second, and was about four times too high. It is now scaled by what searches have lately taken, and is never over the count.
That gave 554 sums a second, and 411 in four partitions. Patterns keep their count, since a stall must not be blamed on one.
Refunding each search afterwards would not do: those that wait have had no refund yet, and they set the wait. That was not built.

**The price had bounded memory too.** At about 1,000 new sums a second, idle lanes and layouts took the server to 2.5 GB. Large ones now go after half a second when there are very many, which gives 0.8 GB, or 1.0 divided.

## What stays

Long replies and large tables are paced by their size, which the timetable must know beforehand anyway.
The turnstile stays for requests of their own. It has no price either, and it acts before a query reaches the desk.
