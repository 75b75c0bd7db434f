# A full field link

## The problem

A field of 10,000 sensors shares an uplink of 600 kbit/s, of which ordinary queries use 370. One caller asks three exact questions a second, for 10 s.
Nothing was answered from 20 to 30 s after that, and station cost rose from 396 to 34,000 a second. The site had not recovered after 80 s.

## The simulation

`chaos.Uplink` limits the bytes from the field to the servers. Connections take turns, a packet each. The search plays bursts on uplinks with 1.1 to 1.8 times
the room that ordinary queries need. Its rule is that answers are as before within 5 s of the burst's last deadline. A seed takes about 10 s.

    go test ./internal/lab/sim/replay -run SearchOfBursts -v -first-burst 101 -bursts 6

Seed 8 still misses the rule, by a second. The simulation is kinder than a real link. It has no loss, no TCP acknowledgements or timeouts, and no limit on the way down. Judge recovery on real processes too.

## What changed

1. **The queue is sensed for each process.** Before, one prompt process showed that there was none, although a quiet connection overtakes a busy one.
   A process now has a queue once all its frames for 500 ms have been 250 ms late. The servers also wait that much longer before they call it away.
2. **A station is asked for one vouch in each passage of the queue.** Each late frame used to end its debt, and so allow another request.

| | real link: answered 20 to 30 s after | its station cost | seed 102 | seed 104 | seed 106 |
| --- | --- | --- | --- | --- | --- |
| before | 0% | 34,000 | 1 s, 15 times | storm | storm |
| after | 34% and 42% | 880 to 970 | 0 s, 1.7 times | 3 s, 1.5 times | 0 s, 1.8 times |

The real site now recovers in 30 s, so the real case still fails. The storm is gone, but pushes keep the link full.

Each seed shows how long the outage lasted, and station cost as a multiple of the usual. A storm is a second with 100 times the usual.
Seeds 1 to 10 were used for tuning, and these were not. On seed 1, change 2 without change 1 ended the storm but left 4.7 times the cost. With it, 1.5 was left.
The real runs shared five cores, up to four at a time, on a busy machine.

On unlimited links, `day`, `tail` and `trip` at a tenth of full size (seed 911, three servers) replay as they did before.
Real servers that are short of CPU also see late frames. The changes then apply too, and that was not measured on real processes.

## What was tried and left out

- **Promises that lapse in place of pushing**, while there is a queue: `PushFor` of zero in the gateway's terms. The real case held in five runs of five, with 100% answered.
  But `TestOverloadEndsSoonAfterARestartOfTheField` fell from over 0.8 to 0.3, probably since lapsed sensors must be probed. It failed too when only pushes got those terms.
  For bands of no width alone, that test passed, but the real case answered only 40%, 63% and 78%.
- **No probe while the queue is long.** At 250 ms it raised the share that was answered during a burst from 0.50 to 0.74 (seed 3), but the real case failed in one run of two.
  At 1 s it gained nothing. It would also stop all probes on a link whose delay had risen for good, since that looks like a queue.
- **Wider bands**, at a 64th of the price. The real case answered 16%, which is no gain.
- **One frame of each station at a time**, while its acknowledgements are late. On seed 1 the share during the burst rose from 0.10 to 0.59, and real frames fell by three quarters.
  Alone it did not end the real storm. It changes every slow link, and was not searched under faults.
- **No moves while acknowledgements are late.** Processes still moved, since a jam leaves long gaps between acknowledgements.

My wrong guess was that probes fill the link. After the first seconds, nearly all the reports were pushes.

## What should come next

1. Let only those promises lapse whose pushes cost more than the probes that would replace them, or whose questions have ended.
   Then measure how soon the real site recovers. The case only looks from 20 s after the burst, and the target is 5 s.
2. Stop the hopping. In a jam a process still moved every 6 to 10 s, and each move sent snapshots.
3. Tell a queue from a lasting rise in delay. The second now counts as congestion on a busy site, until the station's clock is bounded anew.
4. One frame of each station at a time, and then a window of probes that follows the queue. That should replace `HoldsBackProbe`, `congestedRenewal` and the constants of `prospect/pace.go`.
5. Give each caller a share of that window. `TestKnownBugBurstTakesANarrowUplinkFromOtherCallers` shows the lack.
