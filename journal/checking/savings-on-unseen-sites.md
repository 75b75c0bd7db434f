# Savings on unseen sites

**Problem.** The headline figures came from workloads that a clone cannot make, and that the policy had been tuned on. They also left out bytes.

`internal/lab/bench/savings.sh` ran once, at `73205f6`, on six unused seeds of `site`, and on `railway`, `heating` and `sewer`, which were written without running the policy on them.
The script and its settings were tried beforehand only on seeds 7 and 8. [The manual](../../docs/performance.md#field-cost) has the method and the best runs.

Each baseline is given its best setting on each site, which favours it. A replay was chosen over `bench`, since the 126 runs take 18 minutes of one core and repeat exactly.
It does not show that servers keep up, and at full size [they do not always](../servers/working-within-eight-cores.md). No reply was explained, so none could be found stale.

Field cost a second of every run, where * is not valid. "Steps" is `alpha=0.5,theta=0.5,first=0.03`, and the script has the other settings of `filters`.

| policy | 101 | 102 | 103 | 104 | 105 | 106 | railway | heating | sewer |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `shaped` | 7,894 | 2,624 | 1,675 | 18,651 | 1,592 | 3,168 | 1,098 | 1,340 | 2,386 |
| `stream` | 41,254 | 47,626 | 8,830 | 122,046 | 22,452 | 33,302 | 23,194 | 27,579 | 45,090 |
| `deadband:0.001` | 21,689 | 22,160 | 3,680 | 35,980 | 5,966 | 13,671 | 6,428 | 13,621 | 25,289 |
| `deadband:0.003` | 16,814 | 17,796 | 2,840 | 36,392 | 4,896 | 8,693 | 5,254 | 7,031 | 19,700 |
| `deadband:0.01` | 15,806 | 13,041 | 3,480 | 43,160 | 4,581 | 6,785 | 5,095 | 4,690 | 5,802 |
| `deadband:0.03` | 15,241 | 13,124 | 3,805 | 45,607 | 5,475 | 7,850 | 4,268 | 4,512 | 5,624 |
| `deadband:0.1` | 17,466 | 16,483 | 4,099* | 55,330 | 8,881 | 10,785* | 4,283 | 5,677 | 6,600 |
| `adaptive` | 9,782 | 4,705 | 1,971 | 24,130 | 2,195 | 3,821 | 1,639 | 2,162 | 2,971 |
| `adaptive:steps` | 9,799 | 4,554 | 2,041 | 24,086 | 2,341 | 3,757 | 1,946 | 2,249 | 3,332 |
| `filters:0.05,steps` | 10,605 | 4,354 | 2,621 | 32,395 | 2,727 | 6,022 | 2,724 | 2,286 | 3,461 |
| `filters:0.15,steps` | 10,451 | 4,762 | 2,625 | 30,136 | 2,955 | 5,918 | 2,661 | 2,259 | 3,414 |
| `star` | 9,688 | 3,717 | 2,455 | 30,161 | 2,249 | 5,480 | 2,039 | 2,068 | 3,182 |
| `star:budget=1,steps` | 10,445 | 3,783 | 2,785 | 33,622 | 2,482 | 6,175 | 2,293 | 1,966 | 3,286 |
| `star:budget=1.4,steps` | 9,577 | 4,556 | 2,256 | 28,281 | 2,375 | 5,121 | 1,939 | 1,936 | 3,132 |

Site 104 did best at the narrowest deadband, so 0.0003 was tried there too. It cost 68,731.

**Bytes are a miss.** On the outside `day` the link carried [a fifth of a plain stream](../field/bytes-on-the-field-link.md), and we expected a saving here too. All six seeds of `site` carry
1.1 to 2.8 times a plain stream. A sensor is contacted there once in 6 to 12 samples, and the link spends 50 to 70 bytes for each contact. Simulated stations may not send rows.

## A second run

After the link's coding shrank and [the policy changed](../planning/small-gains-in-the-policy.md), the script ran again at `016edd1`. All 126 runs were valid, and the manual has these figures.
The default's field cost moved by -9% (site 106) to +7% (`railway`). Its bytes fell by 4 to 39%, and are above a plain stream's on four sites.
