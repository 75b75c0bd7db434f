# Probing no more than is owed

Figures are from `bracket replay` at scale 0.1 with one server, one run each, unless they say otherwise. Ratios are geometric means, for each change
against the code just before it. A fault site's cost moves by up to 15% with any change, so under 2% over a set is noise. We tuned on sites 43 to 54.

## The problem

Five of twelve fault sites were not valid, nor was `market` at full size, and a fault could double a site's sensor cost. We had the checker print,
for every bad refusal, the state of each sensor in its way. `trip` was valid at full size in replay, so its refusals in real time were for want of CPU.

## Causes of bad refusals

| cause | cure |
| --- | --- |
| The instant was within the clocks' doubt of a boundary, so a sensor was the hull of two readings. A new instant was tried only if nothing else blocked. | The round moves its instant by a few ms, and keeps what it has. On nine fault sites, 45 bad refusals became 23. |
| A probe that could not be back in time was counted on. Only a sensor's latest probe was remembered. | It is planned around, and the earlier probe counts. With the next two, 23 became 8. |
| A sensor that was given up on got no vouch when it returned. | It gets one with the news. |
| A min near its physical limit did not look for a reading that would answer despite the blockers. | It does. |
| Doubt about an instant grows as it ages, so reading a round again made it wider, too late to probe. | Old rounds read again in time. |
| A server that was cut off refused its rounds as `unreachable`, which callers took for final. | It says `no_quorum`, and vouches hurry by the time really left: 40 became 29, with three servers. |
| A station that restarted after the instant was probed for it again and again. | The instant moves, if there is time. |

## Making up for blockers

Probes that made up for blockers were up to 45% of a fault site's sensor cost. We then charged each to its reply's yardstick. On most sites over two thirds
were owed to nobody: the rule counted only the slow sensors that were missing at that moment, and those usually came after all.

| idea, alone, on eight runs with faults | sensor cost | |
| --- | --- | --- |
| count every slow member at its limits, heard or not | 0.90 | kept |
| tell the policy the accuracy, and not what blockers leave of it | 0.98; 1.00 on five others | kept |
| tell it what they leave even while slow sensors are awaited | 1.02 | |
| put probes off for overdue sensors too (`54e7a94`) | 1.00 | |
| do not put them off for evidence on its way | 1.03 | |
| never make up for small blockers | 0.99, and 22 bad refusals for 6 | |
| move the instant sooner, to spare probes | 1.00 | |
| ask a station again at the last moment (`b172f2e`) | 1.00; station cost 1.17 on `tail`, and no fewer refusals | |

Judging "slow" took three tries, and both failures showed only at full size. A station tells of a delay only when it moves by a quarter.
So a link of 1,267 ms passed for 1,560 in `market`, and one of 115 ms for 150 in `tail`. A sensor must now fail both tests.

Most of what is left falls in a fault's first second, when only some of the struck sensors have shown. Guessing at the rest would save
about a tenth, and refuse needlessly whenever one sensor fails alone. We did not build that.

## Scouts for a min

The earlier rule took each value to be anywhere in its interval. The new one tries eight outcomes around each last reading, and sends the sensor that saves most
until none saves anything. On the test's lines, two rounds cost 1.00 to 1.57 times hindsight. On six sites, probes of promised sensors for mins cost
0.65 to 1.11 of what they had, and sensor cost 0.99. Twice the doubt, or half as long again for scouting, changed nothing. We had expected more:
much of a min's cost is lapsed sensors, which must be probed whatever is found.

## Each older rule, switched off

Eight runs, with 6 bad refusals. All were kept, and each now has a test.

| without | sensor cost | bad refusals |
| --- | --- | --- |
| planning around sensors slower than the deadline | 0.99 | 600 |
| moving off a boundary before probing | 1.02 | 19 |
| giving slow sensors up in large sets | 1.00 | 11 |
| renewing sensors that are too slow to probe | 1.00 | 10 |
| the price on late probes | 1.02 | 6; but 53 for 33 on `adhoc`, `day` and `lone` with three servers |
| a third of the deadline before a reply is overdue | 1.00 | 5. It is for real machines' stalls, which a replay lacks. |
| hoping for a station that is asked after a pause | 1.00 | 6. These runs have no such pause. |

Five tuned constants went and six came, two of them the limits on [waiting](waiting-for-later-vouches.md).

## Result

Twelve fault sites that nobody had seen (101 to 112), with three servers and their faults, were all valid. Two had a class under 99.5%, at 99.05 and 99.25%.
Site 79 is still not valid. Most bad refusals that remain are of a promise that lapses on a link too slow for a probe to follow.
In `trip` at full size, six new fleet-wide questions were refused because their probes were paced behind others (99.16% in that class).
