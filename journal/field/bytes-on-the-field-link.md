# Bytes on the field link

**Problem.** Field cost counts contacts, but a site is billed for bytes. `day` carried 1,360 kB/s, where every value as a float would be 400.
A real station of 100 points showed an elevenfold saving while it sent eight times a plain stream's bytes. Nobody had looked, since no figure showed them.
So the simulation's meter now encodes every message, and `status`, the metrics and `replay` show the result.

## The encoding

Figures are `bracket replay` of `day` at full size, in kB/s, after the warm-up of a 40 s run. "Around" is what is left with the contacts taken out:
message heads, frames and orders, for about 5,500 of each a second. We found the parts by encoding each message again with one part removed.

| change, each on top of the last | all | around | commit |
| --- | --- | --- | --- |
| MessagePack, with names and 64-bit clocks in every frame (the release, on real sockets) | 1,360 | | |
| Numbers for stations, differences, flags for what is unchanged; whole bytes | 730 | 44 | `03bb1c4` |
| Flags and small numbers as bits; one clock error for a whole message | 711 | 27 | `8979720` |
| Contacts in bits too, with the new policy, which made a third more of them | 113 | 31 | `ffb7e21` |
| The connection remembers thresholds | 106 | 31 | `db899dd` |
| An acknowledgement names its frame's place on the connection | 98 | 24 | `887aec7` |

With the policy as tuned by then, a 60 s run gave 77 in replay. The running cluster gave 98, and was valid. It has 20 processes, so
most messages hold one frame, and each pays about 3 bytes for its length and clocks.

- Each layout is one function that both writes and reads. A test fills every field by reflection, so a new field that the codec lacks fails at once.
- Bits and bytes share one stream: a byte stays open for bits although whole bytes have followed it. So nothing is padded but a message's end.
- Thresholds were 23 kB/s, more than all else in the commands. We had guessed that prices would be the bulk. Each temperature sensor was told of the same twenty.
- Rounding clocks to 0.1 ms makes a frame's reading up to that much older than its departure. The server widens its bounds by one unit. Drift adds ten times as much in a second.

| not kept | why |
| --- | --- |
| Holding a busy link's acknowledgements for 10 ms (`a0fc763`) | 98.1 became 94.6 kB/s, and 14,900 packets a second 12,100. It slows the finding of a dead link by as much, and a real process is never busy enough to gain. Its one run was not valid, on an overloaded machine; we did not look further. |
| An adaptive range coder | Not built. We put its gain at 8 kB/s before the bits went in, which took 17. It would also let a few bytes stand for a huge message. |

The aim of 50 kB/s is missed. Contacts are now three quarters of the bytes.

### On other sites

Bytes a second at scale 0.1, from 30 to 60 s, by the function that wrote them:

| | readings | profiles | promises | offers | taken offers, sent back | thresholds | other terms | all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | 1,759 | 2,066 | 1,561 | 859 | 741 | 228 | 429 | 12,383 |
| site 44 | 8,258 | 10,351 | 8,145 | 3,543 | 3,147 | 9,133 | 33,406 | 85,562 |
| site 47 | 9,310 | 10,989 | 7,331 | 3,601 | 2,888 | 3,849 | 5,723 | 49,721 |
| `trip` | 27,239 | 31,214 | 24,642 | 7,033 | 5,409 | 2,917 | 23,185 | 135,297 |

Every member of a min was told the same cut. The connection now remembers the last 255, which leaves 0.77 of the bytes on site 44, 0.90 on site 52,
0.92 on `trip`, 0.94 on `evening`, 0.95 on site 47 and 0.99 on `day`, with the same contacts. All but `day` still carry more than a plain stream.

### Against the sensor's last contact

Each direction of a connection now remembers what it last said of each sensor. The coding is exact, so contacts and field cost did not move.
Bytes a second at scale 0.1, from 30 to 120 s, where a plain stream of `day` is 40,000:

| change, each on top of the last | `day` | site 44 | site 47 | `trip` |
| --- | --- | --- | --- | --- |
| before | 11,543 | 63,361 | 56,371 | 110,865 |
| numbers, readings, leases and profiles as changes | 9,720 | 52,162 | 42,034 | 83,271 |
| readings and bands in grains, by their usual length; a repeated slope or beat in a bit | 9,354 | 48,957 | 38,574 | 76,827 |
| each threshold predicted from the one before, and a new cut from its forerunner | 9,282 | 45,885 | 37,468 | 75,331 |

We had dismissed changes of profile, expecting a profile to be new by the next contact. We did not measure that part alone.
Coding cuts against their forerunners saved only 8% of their bytes on site 44. The price is about 80 bytes of memory for each sensor, each way.
Naming a taken offer, in place of sending it back, is not built: it is 2 to 4% of what is left, and both directions would have to share a log of offers.

## Promises or rows

For a real station, packets come first. A frame, its acknowledgement and TCP's own cost 200 bytes before they hold anything, and a plain stream of 100 points is 534 a second.
Figures are `BenchmarkStationBytes`, in bytes a second with all headers, and as a share of that stream.

| | 100 points, a dozen questions | 1,000 points, a dozen | 100 points, exact sums |
| --- | --- | --- | --- |
| compact promises | 1,365 (2.6) | 5,666 (1.37) | |
| and pushes wait 40 ms for the rest of their sample | 1,290 (2.4) | 5,311 (1.28) | 3,860 (7.2) |
| and rows, when they are fewer bytes | **308 (0.58)** | **942 (0.23)** | **308 (0.58)** |

We expected promises to win at 1,000 points. They do not: a contact is 35 bytes and a reading under 6 bits, so promises must save 49 contacts in 50, and a sum to 1% does not allow that.
They remain for loose questions, where `TestStationSendsRowsOnlyIfItReadsItsDevicesAndThatIsFewerBytes` shows them kept.

A reading in a row is a promise to stay at that value. So the planner waits for it as for any vouch, a vouch speaks for the unchanged sensors, and rows stop
when the questions do, with no rule for that. The station chooses, since it alone can price both ways: it encodes the rows that it does not send.
While it sends rows it learns nothing of the demand, so it returns to promises by trial.

- A first design carried every sensor. One that has never reported does not push a bad reading, so a server would have widened it by its rate instead.
- A question that arrives just before a sample ends needs that sample, when the station already has the next. Rows therefore reach one sample back, or each such question would probe everything.
- Scales such as 0.003616898 make long decimals of small registers. Dividing by the common divisor of the changes recovers the register, with nothing added to the inventory.

The aim of 0.1 for 1,000 points would leave 1.5 bits a reading. That needs readings rounded to what the questions allow, and so terms for each sensor without a contact. It is not built.

## A thin link

At 2 kB/s the release gave no answer in four minutes, as its handshakes timed out after 5 s and began again. We took that for the whole fault.
With 30 s for a handshake, and the compact form, the link still carried 100 kB before an answer that needs 25. A trace showed why: everything that was only queued was sent again.
Pings took half the link. Each quick answer on a spare caused a move, each move a snapshot or a roster, and each repeated probe 200 more reports.

Three servers, TLS, 200 sensors, and the kernel's traffic shaper in a network namespace. Cells are seconds to the first answer, with queues of 4 and of 30 kB. Runs scatter by a third.

| | 2 kB/s each way | 2 kB/s for both |
| --- | --- | --- |
| compact form, 30 s for a handshake | 16; 51 | 35; over 70 |
| and TCP does not give up during the handshake | 18; 9 | 21; over 50 |
| the same, giving up after 10 s, not 4, later on (not kept) | 12; 19 | 30; 45 |
| the same, with no post-quantum key exchange and slower resends (not kept) | 20; 8 | 29; over 50 |
| one ping at a time on a connection, and learn from it; move only to a much quicker link; rows on a slow one | 15 to 23; 17 to 20 | 35 to 46; 21 to 30 |
| and probes are answered by a row; the handshake, and no ping, sets the patience | **7 to 10; 10 to 11** | **13 to 18; 19 to 24** |
| the same, learning from every ping's round trip (not kept) | 5; 8 to 10 | 19; 17 to 26 |

One of the last eight kept runs, on a shared line, refused again after its first answers.
Learning from pings gained little, and on uneven links made a process too slow to leave a cut one: `TestUnevenLinksDoNotKeepAPartedProcessOffItsSpare` failed.
Dropping the post-quantum key exchange saves 2 to 8 s more. We kept it, since that would weaken every site for the sake of the thinnest.

## A thousand links

With 1,200 links under TLS, `day` carried 519 kB/s on 19 machines, where a plain stream is 400. The aim was 250. This is where the bytes went, in a replay of `day` from 30 to 120 s with three servers and library callers.

| kB/s | before | terse |
| --- | --- | --- |
| TLS, at 22 bytes a message | 252 | 143 |
| lengths, clocks and other heads | 58 | 34 |
| acknowledgements | 2 | 3 |
| contacts | 48 | 48 |
| all | 360 | 228 |
| messages a second | 11,457 | 6,495 |

So a better encoding could win almost nothing, and only the number of messages matters. **The floor** is one message for each of 4,000 vouches, two for each of 450 probes and one for each of 1,150 pushes.
That is 6,050 messages, or about 210 kB/s. A process has three or four stations with their own phases, so joining their vouches would hold them for hundreds of milliseconds.

| change, each on top of the last | library, three servers | plain callers, five servers |
| --- | --- | --- |
| A vouch's acknowledgement waits for the link's next message, and a push waits for its vouch. | 228 | 262 |
| So does the acknowledgement of a probe's reply, which no sensor ever gets. | | 244 |

The first row's two parts were not run apart. By their counts, held acknowledgements saved 3,900 messages a second, and waiting pushes 1,050. Field cost went from 7,623 to 7,649, which is less than seeds differ by.
On real processes with TLS, on one machine of 32 cores, five servers carried **236 kB/s** for plain callers from 30 to 60 s. That run was valid, with a field cost of 7,939.
A valid run with the library carried 216, but its machine was short of CPU.

**Acknowledgements also told a process that its link worked.** Without them, only the servers could notice a cut, once a vouch was overdue, and that is too late for a 200 ms query.
But TCP acknowledges every segment anyway. So the process now asks its kernel after 30 ms and two round trips, and the server's kernel is told not to delay that acknowledgement.
A server that is paused still acknowledges, but its peers call its processes in any case.

A proxy acknowledges too, and there the quick check is lost. That is why links are terse only from 100 on: below that there is less to gain, and each link matters more.
Counting TCP and IP, the gain is smaller than these figures, since each vouch still brings one packet back.

**A mistake on the way.** Running every scenario with links forced to be terse showed refusals at 100 ms. Where all of a station's sensors had pushed, there was nothing left to vouch for, so the pushes waited out their 85 ms.

**Handshakes.** Two runs on 20 machines that lost a centre of two servers reported 462 and 531 kB/s over 90 s. Its return makes 2,400 links anew. A connection takes about 4.4 kB with a certificate of three stations,
and 9.6 kB with one of 334, which is about what each of those machines had. That would be some 250 kB/s of the mean. The runs' bytes by the second were not read, so this is arithmetic.
