# Figures from the work on the eighth release

The manual gave these until [everything was measured again](the-eighth-release-measured.md). They come from many builds, and often from a busy machine.

## Field cost

    make build && BRACKET=dist/bracket internal/lab/bench/savings.sh out

This generates nine [sites](../../docs/workloads.md) of 10,000 sensors, with 300 queries/s for 2 minutes. None was used to tune the default policy.
Each is [replayed](../../docs/simulation.md#bracket-replay) in virtual time, so the hardware does not matter, and every reply is judged. Figures are per second, after the warm-up.

The [baselines](../../docs/field-cost.md#baselines) are tuned for each site: of five deadbands, and of seven settings of three published methods, the valid run with the least field cost counts.
For these figures, only the settings that had been best or nearly so on each site were run again.
Contacts are probes, pushes and retries. Field cost weighs them by each sensor's price, and adds vouches. Bytes leave out TCP and TLS, and streaming's are 4 a sample.

Each cell gives Bracket, the best published method, the best deadband, and streaming. All of these runs were valid.

| site and seed | contacts | field cost | kB |
| --- | --- | --- | --- |
| `site` 101 | 813; 1,375; 2,298; 5,500 | 9,218; 11,494; 18,680; 41,358 | 46; 92; 62; 22 |
| `site` 102 | 527; 893; 2,337; 6,400 | 2,684; 3,789; 13,104; 47,692 | 21; 55; 46; 26 |
| `site` 103 | 1,169; 1,510; 2,802; 6,250 | 1,889; 2,306; 3,900; 8,840 | 49; 91; 70; 25 |
| `site` 104 | 1,014; 1,653; 1,920; 5,666 | 24,571; 33,548; 44,065; 122,177 | 40; 102; 50; 23 |
| `site` 105 | 677; 962; 2,026; 6,750 | 1,784; 2,463; 5,714; 22,461 | 30; 60; 45; 27 |
| `site` 106 | 1,222; 1,770; 3,786; 9,999 | 3,573; 4,746; 11,331; 33,303 | 42; 105; 92; 40 |
| `railway` 1 | 481; 885; 2,976; 10,800 | 1,354; 2,214; 6,675; 23,238 | 18; 30; 60; 43 |
| `heating` 1 | 250; 371; 1,280; 4,987 | 1,469; 2,084; 6,476; 27,590 | 10; 27; 26; 20 |
| `sewer` 1 | 127; 196; 493; 3,503 | 2,971; 3,625; 6,661; 45,133 | 8.8; 8.9; 12; 14 |

A contact takes tens of bytes, so on five seeds of `site` Bracket sends more bytes than a plain stream. A station of real devices avoids that by [sending rows](../../docs/field-cost.md#bytes).

### With faults

    FAULTS=1 BRACKET=dist/bracket internal/lab/bench/savings.sh out-faults

These are the same sites, but about every 15 s a fault strikes 3% of the field for up to 15 s. The sensors are slowed, cut off, restarted or given wrong clocks.
The baselines come from the same build, so they share its planner and [the way that it makes up for late sensors](../../docs/field-cost.md#when-sensors-are-late).

| site and seed | Bracket | best published method | best deadband | streaming |
| --- | --- | --- | --- | --- |
| `site` 101 | 9,942 | 12,026 | 19,103 | 41,102 |
| `site` 102 | 3,258 | 4,643 | 13,407 | 47,470 |
| `site` 103 | 1,935 | 2,350 | 3,947 | 8,814 |
| `site` 104 | 26,936 | 35,469 | 44,776 | 121,722 |
| `site` 105 | 2,041 | 2,665 | 5,698 | 22,476 |
| `railway` 1 | 1,421 | 2,272 | 6,734 | 23,241 |
| `heating` 1 | 1,577 | 2,145 | 6,503 | 27,550 |
| `sewer` 1 | 3,045 | 3,704 | 6,724 | 44,993 |

The figures are field cost. `site` 106 is left out, because needless refusals made Bracket's run not valid. The two settings of a published method that were run there were not valid either.

## A station of real devices

    go test ./internal/server -run none -bench BenchmarkStationBytes

One station reads simulated Modbus meters each second, over loopback, measured for one minute. Cells are bytes a second on its three links, with TLS and every packet's headers.

| questions | 100 points | 1,000 points |
| --- | --- | --- |
| a plain stream, for comparison | 534 | 4,134 |
| none | 92 | 92 |
| [a dozen](../../internal/server/testdata/dozen-questions.json), of 1 to 5%, every 1 to 10 s | 306 | 945 |
| exact sums each second | 305 | 950 |
| the same, of random floats | 581 | 3,642 |

Each new connection takes about 4 kB for its handshake, and 16 bytes more for each station that its certificate names. Each [check of a lone server's clock](../../docs/architecture.md#a-lone-servers-clock) takes about 200 bytes, with TLS and TCP.

With 2 kB/s each way, a station of 200 sensors gives its first answer 7 to 11 s after it starts. If both ways share
the 2 kB/s, it takes 13 to 24 s, which `TestThinLinkGivesAFirstAnswer` tries.

## A fed station

With a [feeder](../../docs/feed.md) that writes every sensor once a second, a station process used 0.04 cores and 32 MB for 1,000 sensors. For 100,000 it used up to 0.23 cores and about 500 MB.
It shared two cores of a busy machine with its server and its feeder. `go test ./internal/field/feed -run none -bench LineToSample` gives 0.8 to 1.5 µs for each line.

The next table is for one station process that reads [a broker](../../docs/mqtt.md) without TLS. Each topic, or each node of ten metrics, publishes once a second.
Mosquitto, the publisher, the station and one server shared four cores of a busy machine, so the figures are rough. A count was asked each second.

| site | runs | station's cores | its memory | first exact sum after its start | after the broker's restart |
| --- | --- | --- | --- | --- | --- |
| 100 JSON topics | 2 | 0.03 to 0.05 | 27 MB | 3.2 s | 2.8 s |
| 10,000 JSON topics | 3 | 0.15 to 0.18 | 100 MB | 3.6 s | 2.4 s |
| 40,000 JSON topics | 1 | 0.5 | 310 MB | 7.4 s | 4.3 s |
| 10,000 Sparkplug metrics | 3 | 0.08 | 100 MB | 2.4 to 3.4 s | 1.7 to 2.6 s |
| 100,000 Sparkplug metrics | 3 | 0.4 | 730 MB | 8 to 20 s | 4.1 s |

With 100,000 JSON messages a second, the station and Mosquitto each need about a whole core. In all runs but one they fell behind, and every question was then refused.

## The sensor link

These are the bytes of one device with four points on [the sensor link](../../docs/sensor-link.md), in both directions, with the headers of IPv4, UDP and DTLS. They come from a simulation with a round trip of 150 ms and no loss:
`go test ./internal/lab/sim/chaos -run MonthlyBytes -v`.

| use | MB a month, with a keep-alive of 120 s | with one of 25 s |
| --- | --- | --- |
| Nobody asks. | 3.3 | 15.7 |
| All four points are in a 5% sum once a minute. | 10.2 | 23.2 |
| The same, but always asked just as a period ends, which needs two samples. | 17.5 | |
| All four are in a 5% sum every second. | 750 | |

With `signals=free`, the [field cost](../../docs/field-cost.md) of five generated sites was 1.04 to 1.29 times that of simulated sensors, and of a sixth 1.65 times. Slow links cost the most.
With 5% of datagrams lost, a site of 10,000 sensors gave no wrong or late reply, but cost 3.4 times as much and refused 4% of its queries. [These were replays](../../docs/simulation.md#bracket-replay).

A station process on two cores held 10,000 devices over DTLS in under 1 GB, and answered a sum that probed nearly all of them within a second.

## Reading on demand

    go test ./internal/engine/node -run TestReadsFollowWhatIsAsked -v

Twenty modelled meters of ten points, with no free signal and round trips of 300 ms, are asked for their average each second, in virtual time.
Reading each once a second would take 1,200 reads a minute. [On demand](../../docs/devices.md#reading-on-demand) it takes 32 for an accuracy of 2, 210 for 0.35, and none once the questions stop.

## Recurring questions

    SERVERS=0-3 FIELD=4-7 SENDERS='8-11 12-15 16-19 20-23' LEAD_S=15 internal/lab/bench/pinned.sh WORKLOAD out

One server with four cores was asked 60,000 queries a second on streams, for 42 s, about 100,000 sensors. The workload was like `utility`, with a few hundred distinct questions.
Two runs on a virtual machine with 32 cores were valid. A third, on a starved host, was not. After the warm-up the server used 2.5 cores and 470 MB, and the p99 of 200 ms queries was 114 ms.
Its one planning goroutine was busy nearly all the time, so that is close to the limit for one partition.

## New questions

    go test ./internal/engine/planner -run none -bench NewQuestion

This measures all the time that the planner spends on a question which it has never seen. Each count has a new threshold, and each sum or max a new selector.
The field is scripted: its stations have 25 sensors and clocks of their own, and keep vouching and pushing. Except under a max, one sensor in 4,000 is silent.
The cells are milliseconds for each question. They come from three runs over 48,000 sensors and one over 480,000, on a virtual machine with 32 cores that ran all the measurements of this section side by side.

| question | over 48,000 sensors | over 480,000 |
| --- | --- | --- |
| a count that needs no probes | 0.18 to 0.26 | 4.3 |
| a count that needs about 30 | 0.59 to 0.68 | |
| a sum that needs no probes | 2.1 to 2.3 | 26 |
| a sum that needs about 80 | 5.7 to 7.0 | |
| a max | 2.0 to 2.3 | 26 |

A real server also has frames to apply, and callers to serve. This asks a lone one for 1,000 new counts a second for 45 s, each to within 100, on a workload that has temperatures:

    BRACKET=dist/bracket internal/lab/bench/newcounts.sh WORKLOAD 1000 45 100 --field-processes 4

With 48,000 temperatures, and eight cores shared with the field and the sender, one run was valid. Its p99 was 220 ms, and the server used 1.6 cores.
At 3,000 a second the server was overloaded, and one run answered only 41%.

## Each sensor's own numbers

    bracket generate --case utility --seed 7 --duration 70s --out plain
    internal/lab/bench/rated.sh plain rated
    bracket replay --workload plain && bracket replay --workload rated

The script copies a workload, multiplies each sensor's values by a [rating](../../docs/ratings.md) of its own, and makes every question divide by that. The true answers stay the same.
These runs have 100,000 sensors and 3,000 queries a second, in virtual time. All were valid, and every query after the warm-up was answered.

| | plain questions | 7 different ratings | about 4,000 |
| --- | --- | --- | --- |
| field cost a second | 6,879 | 6,899 | 6,876 |
| kB a second | 54 | 54 | 57 |
| p99 of a count, a sum and a max, in ms | 96, 97, 72 | 96, 96, 61 | 99, 96, 60 |
| field cost with only a fifth of the counts | 3,511 | 3,892 | 3,654 |
| with only a fifth of the sums | 5,139 | 5,115 | 5,115 |
| with only a fifth of the maxes | 3,119 | 3,118 | 3,117 |

The next table gives the processor time for a [new question](#new-questions) over 48,000 sensors, in milliseconds. Each cell is the range of three runs on one core of a busy machine.
Its last three rows are the work of reading a new text, which each server does once, outside the planner.

    go test ./internal/engine/planner ./internal/model/query -run none -bench 'NewQuestion|NewLimit'

| | plain | with a number |
| --- | --- | --- |
| planning a count | 0.23 to 0.24 | 0.19 |
| planning a sum | 1.7 to 2.3 | 1.5 to 1.6 |
| planning a max | 1.6 to 1.7 | 1.8 to 2.3 |
| reading `count(load > 1.2 * rating)`, with 12 different ratings | 0.004 to 0.007 | 0.009 |
| the same, if every sensor has another rating | | 7.1 to 9.3 |
| reading `count(load * share > 1.2)`, if every sensor has another share | | 166 to 173 |

That last form divides its limit exactly by every share, so give it a deadline of a second the first time that you ask.

## Ranks

    bracket generate --case utility --seed 31 --duration 120s --qps 2 --out grid
    go test ./internal/lab/sim/replay -run RanksCost -v -rank-sites "$PWD/grid"

This replays the full grid on one server, with only one [question](../../docs/queries.md#ranks) about its 48,000 temperatures. That is asked each second, within 0.93 C and with a deadline of 1 s.
Each count may miss as many sensors as lie within that accuracy of its threshold. Costs are for each second after the warm-up, and reply times are simulated. No query was refused.

| question | field cost | of that, contacts with sensors | median time to reply |
| --- | --- | --- | --- |
| `max` | 4,057 | 10 | 13 ms |
| `topk(10)` | 4,058 | 12 | 22 ms |
| `count` at the median | 3,951 | 6 | 15 ms |
| `quantile(0.5)` | 4,192 | 146 | 3 ms |
| `count` at the 95th percentile | 3,036 | 2 | 14 ms |
| `quantile(0.95)` | 4,095 | 48 | 3 ms |

Nearly all of that is vouches, which all questions share. A quantile needs far more contacts than such a count does: about as many as an exact count, which took 126 and 34.

These are the ratios of field cost on twelve other sites of about 10,000 sensors. [The journal](../planning/ranks.md) says why the worst are dear.

| question | against | geometric mean | worst |
| --- | --- | --- | --- |
| `topk(10)` | `max` | 1.20 | 3.63, and 1.29 on the next |
| `quantile(0.5)` | its count | 1.48 | 3.07, and 2.22 on the next |
| `quantile(0.95)` | its count | 1.43 | 2.39, and 1.84 on the next |

    go test ./internal/engine/planner -run none -bench 'NewQuestion/(max|topk|quantile)/48000$'

In one run on a busy shared machine, a new `topk(10)` of 48,000 sensors took 4.7 ms of the planner's time, a new quantile 5.9 ms, and a new max 2.3 ms.
Asked 100 times a second, they took 2.2, 2.6 and 0.9 ms each time.

## A million sensors

Five servers on one machine of 32 cores carry 30,000 queries a second about 1,000,000 sensors. Three runs in three of `bracket bench --servers 5` were valid, from a cold start and with a server killed.
They answered at least 99.996% of queries after the warm-up, with a p99 of 229 to 257 ms. Each server held six [partitions](../../docs/large-sites.md#partitions), and used 2.5 to 4.5 cores and about 2.5 GB.
The cold start fills that machine, and replies were late in three other runs, whose virtual machine lost cores to its host. [The journal](../planning/what-a-million-sensors-refused.md) lists the runs.

[One site](a-generator-trips.md#on-real-processes) of only 100,000 sensors, which all sample at the same moment, needed eight partitions. That nearly doubled the CPU that its servers used.

Each server keeps the whole inventory, at about 110 bytes a sensor, or more with sources or long names. A change of one cell takes about half a second.
`bracket inventory apply` takes about 6 s, and 600 MB of the leader's memory, for each million sensors.

    go test ./internal/engine/planner -run none -bench LongestTick -benchtime 1x

This asks one very dear question over 480,000 of a million sensors, and reports the most CPU time for which the planner kept frames waiting.
In four runs on two machines that was 2 to 10 ms for an exact count, an exact max, 10,000 groups, a list and an explanation. It was 19 to 28 ms for a sum that probes most of its sensors.

A running server shows its longest recent step as `bracket_engine_longest_step_seconds`. Other servers begin to take over its stations after 40 ms of silence.
A lone server with a million sensors, overloaded on shared cores, had steps of 25 to 85 ms, and of up to 400 ms as it started. In one partition its live heap was 1.2 GB, and it used at most 2.5 GB.

## Losing a control centre

    bracket bench --centres a,b,c --round-trip 20ms --near --lose-centre a

That runs 100,000 sensors and 3,000 queries/s with servers in [three centres](../../docs/control-centres.md), and cuts one off silently for 15 s.
Each row is one run on 32 quiet cores.

| centres | caller | more refusals than usual | late | field cost a second | valid |
| --- | --- | --- | --- | --- | --- |
| a,b,c | client library | 27 | 0 | 7,445 | yes |
| a,b,c | `--plain` | 125 | 0 | 13,708 | yes, with 99.1% good in its worst class |
| a,b,c,a,b, at 10 ms | `--plain` | 8 | 0 | 11,389 | yes |
| a,a,b,b,c, on a busier machine | `--plain` | 2,017 | 0 | 14,513 | no |

## Many field links

    bracket replay --servers 5 --processes 1200 --plain

That prints the messages that 1,200 [terse links](../../docs/field-cost.md#bytes) carry, and their bytes with TLS. The same site on real processes with TLS, on 32 quiet cores, carried 236 kB/s without TCP and IP,
where a plain stream would carry 400. That one run was valid, with a field cost of 7,939 a second.

## The running cluster

    bracket generate --case utility --seed 31 --duration 70s --out calm
    bracket bench --workload calm

[`bracket bench`](../../docs/benchmarking.md) runs three servers, 20 field processes and the sender on one machine, over loopback: 100,000 sensors and 3,000 queries/s.
Every reply is judged against the truth. Costs and reply times leave out the 30 s warm-up. These are the ranges of three runs on 8 quiet cores, all valid.

| field cost a second | kB a second | p99 of 200 ms queries | cores for each server | MB for each server |
| --- | --- | --- | --- | --- |
| 7,016 to 7,081 | 82 to 83 | 99 to 100 ms | 0.59 to 0.61 | 395 to 403 |

For the loss of a server, the same workload ran for 62 s with a [fault](../../docs/workloads.md#the-files) of 2.5 s every 6 s from the 31st, each of the server with most stations.
In three valid runs, no query was refused after it was killed, paused, isolated, wiped or rewound. [Some can be](../../docs/known-issues.md).

A server with two cores answered [12,000 POSTs](../bugs/bug-42-floods.md) a second on time, on 6,000 TLS connections for 10 s. At 25,000, a tenth of the flood's replies were late, and none of another token's.
Three servers that shared two cores replied on time to one stream of 300,000 queries a second, by refusing most.

[Benchmarking](../../docs/benchmarking.md#the-highest-rate) says how to find the highest rate of your own machines, and [Real machines](../../docs/real-machines.md) how to run on separate ones.
