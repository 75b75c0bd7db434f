# The sensor link

No real sensor could keep a promise, since that code ran only inside a station. A station on the pole idled at 241 MB a month, and a cellular plan may hold 500 MB in all.
[The protocol](../../docs/sensor-protocol.md) was written first, with what each peer may do. No physical device has been tried.

## Whose clock samples

The servers number samples on the station's clock, and the device has its own. We considered three ways, and built the last.

- The device samples on its own grid. Servers would then need a clock relation for each device, and a vouch could no longer speak for a whole station.
- The device aims at the station's grid by half the round trip, and we call that exact. That is wrong whenever the path is uneven or its clock stops.
- The device keeps a lower bound on the station's clock, so no sample is early. Arrival bounds how late it was, and that becomes the lateness which Modbus devices already have.

So the servers needed only one new rule: a stop of the station's clock voids the sample that was current. The price is that each period begins with a round trip in which two samples count.

## Who chooses

The station learns the profile from the samples in a report, and sends the band as the report's acknowledgement. The device checks it against the samples that it took meanwhile.
It evaluates every form of band except a baseline's shrinking one. That is 15 lines of C, and a test puts values on the ends and one bit beyond. We did not measure a simpler form.

## Signals that are not free

A vouch speaks for a whole station, and the station is not told which sensors the question needed. If every device with a band were asked, an idle one beside a busy one would speak each second.
So such a device gets a band only for its lease, which the servers give to a sensor that is needed in most samples. Otherwise it is probed, in two datagrams.

These are MB a month for four points, with headers and DTLS, from `TestDeviceOfFourPointsKeepsToItsMonthlyBytes`. The headers are added by arithmetic, and were not captured.

| use | target | keep-alive 120 s | 25 s |
| --- | --- | --- | --- |
| idle | 6 | 3.3 | 15.7 |
| a 5% sum each minute | 15 | 10.2 | 23.2 |
| the same, always at a period's end | 15 | 17.5 | |
| a 5% sum each second | | 749 | |
| the same, with no bands at all | | 542 | |

**Bands lost that last comparison.** A signal saves one datagram of two, but a contact with a band takes three or four, and the servers price each point as if its contacts were separate.
We kept them because a device that is slower than the deadline can answer only from a band, and a calm one should need half the datagrams. We measured neither gain.
A station could weigh the two for each device, as it does promises and rows.

## Field cost with free signals

`internal/lab/bench/link.sh` makes each sensor of a workload a device. These replays have three servers and `generate --case site --scale 0.03 --qps 200`, and all were valid.
Retries, asks and a server's second band are charged. Telling a device the time is not.

| site | median round trip, ms | simulated sensors | over the link | ratio |
| --- | --- | --- | --- | --- |
| 1004 | 11 | 3,248 | 3,387 | 1.04 |
| 1003 | 24 | 267 | 287 | 1.07 |
| 1001 | 25 | 4,089 | 4,558 | 1.11 |
| 1002 | 77 | 1,365 | 1,738 | 1.27 |
| 1005 | 218 | 1,588 | 2,051 | 1.29 |
| 2, which we worked on | about 230 | 2,407 | 3,969 | 1.65 |

The five unseen sites give 1.16, against a target of 1.15. On site 2, waiting three round trips before a retry saved 3%.
We expected lateness to be the cause there, but an unsound build that told none saved only 4%. A signal also comes a whole round trip after its period begins, where the servers expect half of one. That is the next thing to try.

A tenth of `utility`, with 10,000 sensors, cost 902 against 709 over 30 to 70 s, and was valid. With `--sensor-loss 0.05`, none of its 21,036 replies was wrong or late.
But it cost 3,093 and had 325 bad refusals, so that run was not valid. Most of that cost is vouches and asks, since nearly every vouch lacks some signal.

## Ten thousand devices

One station process on two busy cores took 10,000 devices of four points over DTLS. The devices were goroutines of one other process, and shared three cores with it and the server.
Their handshakes took 19 s of its CPU. It then idled at 0.01 cores and 850 MB, which is 85 KB for each device.

A 1% sum probes nearly all of them. At first that was refused in four of five tries of 5 s: every answer was late because the station was behind, so it asked again, and fell further behind.
Retries now share an allowance of 2,000 a second, and sending yields to receiving every 128 devices. The sum then took 0.55 to 0.95 s in five of five tries. We did not measure those two changes apart.

[A whole site of devices](a-whole-site-of-devices.md) has the later runs of `bench` over real sockets.

## Keys

Certificates reuse the site's authority and its list of revocations, where shared keys would have put every device's secret on the station.
A device's certificate has a usage that TLS refuses, so no server of any release can take it for a field process.

## What the simulation found

- **Lateness never left the station,** since frames carried it only for stations that read devices themselves. All 50 seeds failed.
- **A lost report could strand a sensor.** The device ignored the band for the report before, and its signals kept it looking healthy, so nobody probed it. Signals now show that a later report exists.
- **The reply to one probe closed another** that wanted older samples.
- **Drift looked like a stop.** Over minutes a station's lead falls by more than the 100 ms that count as noise. A stop is now judged from one frame to the next.
- **One spell of delay lasted 16 reads.** For a device that is seldom asked, that left no clear instant. Its usual lateness now follows its round trip.

Five of six planted bugs fail the simulations. The sixth, which forgets how late the unheard samples were, passed 60 seeds, and has a test of its own.

## A jump that both ends forgot

A tester restarted a device, and meanwhile edited its row or restarted the servers. Replies showed 10 and then 90, and a rate of 1 stayed trusted.
The station kept the last good value in the point, which all of those replace. Fed, MQTT and polled sensors lost theirs in the same way, with no device's restart needed.
We had dropped it on purpose there, since a new driver does not keep its first sample within a step of the last. A new search, `JumpIsFoundAcrossEdits`, failed 26 of 50 seeds on the old rule, and now fails none.

| option | result |
| --- | --- |
| Hand the value from the old list to the new one. | Not built. A new generation brings an empty list first, and at a move either station may get its list first. |
| Keep it for the life of the process, by sensor, until the rate, period or source changes. | Chosen. The first read afterwards is allowed all the time up to its reply. A jump that awaits its verdict follows a moved sensor, and counts as real. |

The price is that a stop of the station's clock during a restart of the servers now looks like a jump, as it already did for reads on demand. Forgetting had hidden that.
It broke a sound rate in 3 of 150 seeds of `OnlyTheStationsClockStops`, whose sensors move at exactly their rates. That trial now accepts a broken rate from such a stop until the next exact reply, and at no other time.
That limit found a hole in the first fix: a new point could take the last sample again, and its new value was shown without being compared.
We did not excuse these jumps in the product, since a real one would then be forgotten.

## An old stop that kept a sensor unknown

Seed 234 of `OverTheSensorLink` refused a sound sensor 10 s after its faults had ended. It looked like a regression, but the code is that of d92c87f0, and only the timing had moved.

The device's clock had stood still for 7 s in all. It tells the worst lateness of its last 10 to 20 s, and the station applied that to every sample that it had not heard of.
So each instant could lie in any of 72 samples of 100 ms, and a device keeps 64. The servers asked again and again for samples that it no longer had.

A sample that lies between two that were heard can be no later than that gap, so the station now takes the lesser bound. The first 500 seeds pass.

## Left

- The first ten seconds of a site cost two to six times as much as with simulated sensors, and have some refusals. The cause has not been found.
- The servers treat a linked sensor like one that its station reads, so they send no spare copy of a risky probe. That would help under loss.
- The C device has not been run over DTLS or on a small processor, and no other DTLS library has been tried against the station.
- The simulation does not run `bracket sensor`'s dating of its input, or two processes with one station.
