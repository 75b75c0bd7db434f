# Tuning the baselines

The default policy is judged against the best baseline, so a weak baseline would flatter it. Each was tuned for each
workload with `bracket replay --workload DIR --policy NAME`: one server, virtual time, every reply judged, full size,
seed 1. Costs are per second from 30 to 120 s. `rec` is `day` with the recorded signals. These are the seeds that were
tuned on, and each setting was run once. The search was by steps from the best so far, not a grid.

## The best found

| workload | best valid setting | sensor cost | field cost | best valid `adaptive` | best valid `deadband` | best for each quantity, added | hindsight |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `day` | `filters:0.05,budget=1.05,growth=0.5,notify=inf,alpha=0.7,theta=0.5,first=0.02` | 4,942 | 8,930 | 5,266 | 12,824 | 4,644 | 685 |
| `rec` | `filters:0.15,period=10,budget=1.4,growth=2,notify=inf,alpha=0.6,first=0.06` | 21,904 | 25,909 | 23,269 | 54,911 | 21,554 | 4,083 |
| `adhoc` | `filters:0.02,budget=1.1,alpha=0.5,theta=0.7` | 54,451 | 58,461 | 56,020 | none | 54,440 | 17,313 |
| `storm` | `poll` | 932 | 932 | 1,138 | 928 | 928 | 636 |
| `water` | `filters:0.05,budget=1.1,growth=0.5,notify=inf,alpha=0.5,theta=0.6,first=0.04` | 4,995 | 26,431 | 5,257 | 10,855 | 4,942 | 766 |
| `wind` | `filters:0.07,budget=1.1,growth=0.7,notify=inf,alpha=0.5,theta=0.2,first=0.03` | 24,319 | 25,610 | 25,515 | none | 24,081 | 5,799 |
| `datacentre` | `filters:0.05,budget=1.05,growth=0.2,notify=inf,alpha=0.5,theta=0.5,first=0.03` | 3,851 | 4,663 | 4,793 | 10,946 | 3,851 | 422 |

The last four columns are sensor costs. "Best for each quantity" takes each quantity's least cost from any valid run.
No one setting achieves it, but a site could tune by quantity, so it is the harder yardstick. On `adhoc` and `wind` many
settings miss the 99% rule narrowly; the cheapest of those cost 53,746 and 23,814. None of the 108 runs had a wrong,
late, stale or backward reply, or dropped a sensor.

## Against the paper model

| policy | workload | paper model | here, best found | |
| --- | --- | --- | --- | --- |
| `stream` | `day` | 306,413 | 306,413 | |
| `poll` | `day` | 271,813 | 152,641 | probably because declared rates let a reading serve for several samples |
| `poll` | `storm` | 923 | 932 | |
| `deadband` | `day` | 10,985 | 12,824 | 10,618 with a share for each quantity |
| `deadband` | `rec` | 47,557 | 54,911 | 43,129 with a share for each quantity |
| `deadband` | `adhoc` | 118,760 | 120,068 | not valid: 98.1% good |
| `adaptive` | `day` | 5,891 | 5,266 | |
| `adaptive` | `rec` | 24,060 | 23,269 | |
| `adaptive` | `adhoc` | 54,775 | 56,020 | |
| `adaptive` | `storm` | 2,001 | 1,138 | |

## What mattered

- Filters as published lose to adaptive widths: 8,238 against 6,756 on `day`. One sensor takes a whole period's freed
  width, and each growth costs a contact. Capping growth and letting it ride on the next contact brought that to about
  5,600. Both departures favour the baseline.
- I expected a budget above the accuracy to pay everywhere, since probes can cover the excess. It does on `rec` (1.4).
  On `day`, 1.2 looked best only while the first width was narrow. With a wide first width it cost 4,423 on load, against
  3,650 at 1.05. The likely reason is that quiet sensors kept their narrow first bands and never took up their allotment.
- The first width matters as much as the step, because in 120 s most sensors have few contacts. On `day`, temperature
  costs 1,566 from 1% of the range and 1,056 from 3%. A longer run would shrink this effect.
- A `theta` below 1 is cheaper on `day`. It also leaves fewer probes to race a short deadline, which is what made
  `adhoc` and `wind` valid.

## Sharing off

The engine cannot turn sharing off cheaply: a reading is evidence for every query, and queries that wait together have
one plan. So this was measured once with a separate model of 20 lines, which was not kept: no latency, no declared rates,
time in steps of 50 ms, `adaptive` at its defaults, and the production choice of probes.

| workload | the engine | the model, a reading shared until the next sample | the model, a reading used by its own query only |
| --- | --- | --- | --- |
| `day` | 6,756 | 6,708 | 8,627 |
| `rec` | 24,639 | 24,772 | 42,193 |

## Hindsight

A planner that knows the future and may promise any schedule needs no contacts, so the bound had to restrict promises;
it allows fixed bands, free vouches and no faults (the solver and its model are in df31a54). Dropping the shared budgets of sums
and counts would leave nothing to bound, so they are priced instead, and each sensor is solved exactly at those prices.
On three sensors and four seconds the bound is 0.96 of exhaustive search for sums, and 1.00 for the others. At full size,
after 100 rounds, each quantity's last plan costs within 5% of its bound and is at most 4.1% too wide on average.

`day` splits into 507 for load, 140 for temperature and 38 for voltage; `rec` into 3,304, 682 and 97. The gap to any real
policy is mostly out of reach: this planner centres each band on values that it has not seen yet.

The first version took four minutes on `day`. Skipping sensors that pay less than one contact, and stopping at 60 rounds,
gives 684 instead of 685 in 30 s.

## Every setting tried

The engine changed between the two commits. 68fe5a4 is not in the published history.

### day

| policy | commit | sensor | field | load | temperature | voltage | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:0.5,theta=0.45,first=0.017` | af2bf7e | 5,266 | 9,254 | 3,895 | 1,171 | 200 | 99.78 | yes |
| `adaptive:0.7,theta=0.45,first=0.02` | af2bf7e | 5,335 | 9,323 | 4,041 | 1,086 | 209 | 99.82 | yes |
| `adaptive:0.5,theta=0.5,most=0.05` | 68fe5a4 | 5,581 | 9,567 | 3,838 | 1,563 | 180 | 99.83 | yes |
| `adaptive:0.5,theta=0.5` | 68fe5a4 | 5,584 | 9,571 | 3,838 | 1,566 | 180 | 99.91 | yes |
| `adaptive:0.5,theta=0.5,first=0.03` | 68fe5a4 | 5,725 | 9,714 | 4,403 | 1,056 | 266 | 99.87 | yes |
| `adaptive:0.3,theta=0.5` | 68fe5a4 | 5,753 | 9,741 | 3,980 | 1,598 | 175 | 99.86 | yes |
| `adaptive:0.5,theta=0.5,least=0.003` | 68fe5a4 | 5,952 | 9,938 | 3,911 | 1,858 | 183 | 99.82 | yes |
| `adaptive:0.3` | 68fe5a4 | 5,964 | 9,952 | 4,237 | 1,536 | 191 | 99.78 | yes |
| `adaptive:0.3,theta=0.25` | 68fe5a4 | 6,231 | 10,217 | 4,376 | 1,687 | 167 | 99.87 | yes |
| `adaptive:0.15,theta=0.5` | 68fe5a4 | 6,278 | 10,268 | 4,415 | 1,697 | 166 | 99.86 | yes |
| `adaptive:0.3,theta=2` | 68fe5a4 | 6,684 | 10,671 | 4,858 | 1,621 | 205 | 99.87 | yes |
| `adaptive` | 68fe5a4 | 6,756 | 10,742 | 5,044 | 1,470 | 242 | 99.91 | yes |
| `deadband:0.01` | 68fe5a4 | 12,824 | 16,814 | 6,535 | 3,812 | 2,476 | 99.69 | yes |
| `deadband:0.007` | 68fe5a4 | 15,220 | 19,209 | 10,307 | 3,482 | 1,431 | 99.74 | yes |
| `deadband:0.013` | 68fe5a4 | 15,274 | 19,266 | 5,705 | 4,061 | 5,508 | 99.56 | yes |
| `deadband:0.02` | 68fe5a4 | 25,561 | 29,559 | 7,735 | 4,792 | 13,033 | 99.63 | yes |
| `deadband:0.003` | 68fe5a4 | 33,500 | 37,482 | 26,100 | 5,213 | 2,186 | 99.79 | yes |
| `filters:0.05,budget=1.05,growth=0.5,notify=inf,alpha=0.7,theta=0.5,first=0.02` | af2bf7e | 4,942 | 8,930 | 3,650 | 1,080 | 213 | 99.82 | yes |
| `filters:0.03,budget=0.95,growth=0.5,notify=inf,alpha=0.7,theta=0.6,first=0.025` | af2bf7e | 4,947 | 8,936 | 3,690 | 1,011 | 246 | 99.87 | yes |
| `filters:0.08,period=10,budget=1.1,growth=0.5,notify=inf,alpha=0.7,theta=0.5,first=0.02` | af2bf7e | 4,993 | 8,981 | 3,699 | 1,081 | 214 | 99.87 | yes |
| `filters:0.05,budget=1,growth=0.5,notify=inf,alpha=0.7,theta=0.5,first=0.025` | af2bf7e | 5,010 | 8,997 | 3,739 | 1,031 | 241 | 99.78 | yes |
| `filters:0.08,budget=1.25,growth=0.4,notify=inf,alpha=0.7,theta=0.5,first=0.016` | af2bf7e | 5,233 | 9,222 | 3,848 | 1,178 | 208 | 99.78 | yes |
| `filters:0.02,budget=1.1,alpha=0.7,theta=0.7` | 68fe5a4 | 5,352 | 9,338 | 3,638 | 1,510 | 204 | 99.91 | yes |
| `filters:0.05,budget=1.2,growth=0.3,notify=inf,alpha=1.5` | 68fe5a4 | 5,368 | 9,355 | 3,521 | 1,529 | 318 | 99.87 | yes |
| `filters:0.03,period=2,growth=0.5,notify=inf,budget=1.1,alpha=1,first=0.03` | 68fe5a4 | 5,453 | 9,441 | 4,195 | 957 | 301 | 99.82 | yes |
| `filters:0.02,notify=inf,alpha=1,theta=0.5` | 68fe5a4 | 5,632 | 9,620 | 3,880 | 1,540 | 211 | 99.87 | yes |
| `filters:0.05,period=15,growth=0.3,notify=inf,budget=1.1,alpha=1,least=0.002` | 68fe5a4 | 5,648 | 9,636 | 3,785 | 1,620 | 243 | 99.82 | yes |
| `filters:0.05,budget=1.2,growth=0.5,notify=inf,alpha=0.7,theta=0.6,first=0.025` | af2bf7e | 5,683 | 9,671 | 4,423 | 1,013 | 247 | 99.82 | yes |
| `filters` | 68fe5a4 | 5,701 | 9,687 | 3,988 | 1,469 | 244 | 99.91 | yes |
| `filters:0,alpha=0.5,theta=0.3` | 68fe5a4 | 6,822 | 10,809 | 5,007 | 1,643 | 173 | 99.91 | yes |
| `filters:0.03,budget=1.15,notify=inf,alpha=1,theta=0.5,first=0.04` | af2bf7e | 7,910 | 11,896 | 6,578 | 1,045 | 288 | 99.78 | yes |
| `filters:0.05,growth=inf,notify=1` | 68fe5a4 | 8,238 | 12,224 | 6,519 | 1,475 | 243 | 99.87 | yes |
| `filters:0.08,budget=1.3,growth=0.5,notify=inf,alpha=1,theta=0.7,first=0.06` | af2bf7e | 8,385 | 12,371 | 6,957 | 1,083 | 345 | 99.87 | yes |
| `poll` | 68fe5a4 | 152,641 | 152,643 | 65,829 | 27,249 | 59,563 | 99.12 | yes |
| `stream` | 68fe5a4 | 306,413 | 306,413 | 92,543 | 146,307 | 67,563 | 100.00 | yes |

### rec

| policy | commit | sensor | field | load | temperature | voltage | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:0.8,theta=0.55,first=0.04` | af2bf7e | 23,269 | 27,275 | 17,810 | 4,154 | 1,305 | 99.46 | yes |
| `adaptive:0.6,theta=0.7,first=0.03` | 68fe5a4 | 23,407 | 27,412 | 17,858 | 4,236 | 1,313 | 99.32 | yes |
| `adaptive:1,theta=0.7` | 68fe5a4 | 23,788 | 27,793 | 17,373 | 4,898 | 1,518 | 99.28 | yes |
| `adaptive` | 68fe5a4 | 24,639 | 28,644 | 18,509 | 4,716 | 1,414 | 99.23 | yes |
| `adaptive:0.6` | 68fe5a4 | 24,764 | 28,770 | 18,412 | 4,819 | 1,533 | 99.09 | yes |
| `adaptive:0.4,theta=0.7,first=0.06` | 68fe5a4 | 24,800 | 28,805 | 19,170 | 4,414 | 1,215 | 99.14 | yes |
| `adaptive:0.3` | 68fe5a4 | 25,083 | 29,089 | 17,816 | 5,421 | 1,846 | 99.14 | yes |
| `adaptive:0.6,first=0.03` | 68fe5a4 | 25,722 | 29,728 | 20,071 | 4,344 | 1,306 | 99.00 | **no** |
| `adaptive:0.3,theta=0.5` | 68fe5a4 | 25,730 | 29,736 | 17,086 | 6,166 | 2,478 | 99.19 | yes |
| `adaptive:0.6,first=0.03,least=0.002` | 68fe5a4 | 26,027 | 30,032 | 20,134 | 4,589 | 1,304 | 99.22 | yes |
| `adaptive:0.3,theta=2` | 68fe5a4 | 26,588 | 30,593 | 18,732 | 5,945 | 1,911 | 99.14 | yes |
| `deadband:0.04` | af2bf7e | 54,911 | 58,915 | 30,032 | 20,928 | 3,950 | 99.52 | yes |
| `deadband:0.014` | 68fe5a4 | 55,999 | 60,004 | 40,431 | 11,786 | 3,782 | 99.23 | yes |
| `deadband:0.02` | 68fe5a4 | 56,042 | 60,047 | 39,632 | 13,993 | 2,417 | 99.17 | yes |
| `deadband:0.01` | 68fe5a4 | 58,406 | 62,412 | 41,399 | 10,680 | 6,327 | 99.09 | yes |
| `deadband:0.003` | 68fe5a4 | 80,966 | 84,972 | 42,434 | 13,648 | 24,885 | 99.10 | yes |
| `filters:0.15,period=10,budget=1.4,growth=2,notify=inf,alpha=0.6,first=0.06` | af2bf7e | 21,904 | 25,909 | 16,543 | 4,113 | 1,248 | 99.28 | yes |
| `filters:0.12,period=7,budget=1.4,growth=1.5,notify=inf,alpha=0.7,first=0.06` | af2bf7e | 22,155 | 26,161 | 16,749 | 4,149 | 1,257 | 99.50 | yes |
| `filters:0.1,budget=1.5,notify=inf,alpha=1,theta=0.7,first=0.06` | af2bf7e | 22,279 | 26,284 | 16,985 | 4,020 | 1,274 | 99.33 | yes |
| `filters:0.15,period=15,budget=1.4,growth=2,notify=inf,alpha=0.7,first=0.08` | af2bf7e | 22,916 | 26,921 | 17,641 | 4,029 | 1,245 | 99.47 | yes |
| `filters:0.15,budget=1.5,notify=inf,alpha=1,theta=1,first=0.1` | af2bf7e | 22,989 | 26,995 | 17,904 | 3,796 | 1,289 | 99.27 | yes |
| `filters:0.25,period=20,budget=1.45,growth=2,notify=inf,alpha=1,theta=0.8,first=0.08` | af2bf7e | 23,011 | 27,017 | 17,641 | 4,097 | 1,272 | 99.33 | yes |
| `filters:0.15,period=10,budget=1.3,growth=1,notify=inf,alpha=0.8,first=0.1` | af2bf7e | 23,016 | 27,022 | 17,678 | 4,080 | 1,258 | 99.40 | yes |
| `filters:0.05,budget=1.6,growth=0.5,notify=inf,first=0.06` | 68fe5a4 | 23,393 | 27,399 | 18,156 | 3,950 | 1,286 | 99.27 | yes |
| `filters:0.1,budget=1.3,notify=inf,alpha=2` | 68fe5a4 | 23,483 | 27,489 | 17,456 | 4,516 | 1,512 | 99.24 | yes |
| `filters:0.1,period=2,budget=1.2,growth=0.5,notify=inf,first=0.03` | 68fe5a4 | 25,940 | 29,945 | 20,628 | 3,987 | 1,325 | 99.14 | yes |
| `filters` | 68fe5a4 | 27,308 | 31,312 | 21,172 | 4,718 | 1,418 | 99.26 | yes |
| `filters:0.02,notify=inf,alpha=1,theta=0.5` | 68fe5a4 | 29,039 | 33,045 | 22,187 | 5,182 | 1,669 | 99.24 | yes |
| `filters:0.05,growth=inf,notify=1` | 68fe5a4 | 30,436 | 34,441 | 24,302 | 4,721 | 1,413 | 99.19 | yes |
| `filters:0,alpha=0.5,theta=0.3` | 68fe5a4 | 35,933 | 39,939 | 27,000 | 6,324 | 2,609 | 99.34 | yes |

### adhoc

| policy | commit | sensor | field | load | temperature | voltage | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:0.3,theta=0.5` | 68fe5a4 | 56,020 | 60,031 | 4,019 | 51,825 | 176 | 99.27 | yes |
| `adaptive:0.3` | 68fe5a4 | 56,449 | 60,457 | 4,298 | 51,964 | 187 | 99.03 | yes |
| `adaptive` | 68fe5a4 | 57,473 | 61,483 | 5,124 | 52,109 | 239 | 98.92 | **no** |
| `deadband:0.01` | 68fe5a4 | 120,068 | 124,079 | 6,536 | 111,590 | 1,942 | 98.11 | **no** |
| `deadband:0.003` | 68fe5a4 | 125,090 | 129,102 | 26,100 | 96,805 | 2,185 | 98.11 | **no** |
| `filters:0.05,budget=1.2,growth=0.5,notify=inf,alpha=0.3,theta=0.7,first=0.005` | af2bf7e | 53,746 | 57,759 | 3,739 | 49,418 | 590 | 98.90 | **no** |
| `filters:0.05,budget=1.2,growth=0.5,notify=inf,alpha=0.5,theta=0.7` | af2bf7e | 53,990 | 58,000 | 3,496 | 50,306 | 188 | 98.94 | **no** |
| `filters:0.02,budget=1.1,alpha=0.5,theta=0.7` | 68fe5a4 | 54,451 | 58,461 | 3,624 | 50,640 | 187 | 99.01 | yes |
| `filters:0.02,budget=1.05,notify=inf,alpha=0.3,theta=0.6,first=0.007` | af2bf7e | 54,678 | 58,688 | 3,985 | 50,396 | 298 | 98.94 | **no** |
| `filters:0.05,budget=1.2,growth=0.5,notify=inf,alpha=0.3,theta=0.45,first=0.007` | af2bf7e | 54,797 | 58,806 | 3,781 | 50,719 | 297 | 99.17 | yes |

### storm

| policy | commit | sensor | field | load | temperature | voltage | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:4,theta=30,first=0.3` | 68fe5a4 | 1,138 | 1,485 | 1,109 | 0 | 29 | 99.99 | yes |
| `adaptive:1,theta=10` | 68fe5a4 | 3,103 | 3,446 | 2,262 | 751 | 90 | 99.99 | yes |
| `adaptive` | 68fe5a4 | 3,248 | 3,591 | 2,309 | 827 | 112 | 100.00 | yes |
| `deadband:2` | af2bf7e | 928 | 1,275 | 928 | 0 | 0 | 99.93 | yes |
| `deadband:0.3` | 68fe5a4 | 947 | 1,294 | 931 | 0 | 15 | 99.99 | yes |
| `deadband:0.05` | 68fe5a4 | 1,731 | 2,077 | 1,678 | 0 | 52 | 99.99 | yes |
| `deadband:0.01` | 68fe5a4 | 8,352 | 8,695 | 7,395 | 875 | 82 | 99.99 | yes |
| `filters` | 68fe5a4 | 4,444 | 4,786 | 3,506 | 826 | 112 | 100.00 | yes |
| `poll` | 68fe5a4 | 932 | 932 | 928 | 4 | 0 | 99.96 | yes |

### water

| policy | commit | sensor | field | flow | level | pressure | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:0.5,theta=0.5,first=0.03` | af2bf7e | 5,257 | 26,736 | 3,671 | 1,557 | 28 | 100.00 | yes |
| `adaptive:0.5,theta=0.7,first=0.02` | af2bf7e | 5,663 | 27,065 | 3,808 | 1,823 | 32 | 100.00 | yes |
| `adaptive` | af2bf7e | 6,113 | 27,498 | 3,792 | 1,914 | 408 | 100.00 | yes |
| `deadband:0.007` | af2bf7e | 10,855 | 32,217 | 3,972 | 5,491 | 1,392 | 100.00 | yes |
| `deadband:0.02` | af2bf7e | 24,202 | 46,510 | 21,353 | 2,222 | 627 | 100.00 | yes |
| `filters:0.05,budget=1.1,growth=0.5,notify=inf,alpha=0.5,theta=0.6,first=0.04` | af2bf7e | 4,995 | 26,431 | 3,384 | 1,568 | 43 | 100.00 | yes |
| `filters:0.07,budget=1.3,growth=0.7,notify=inf,alpha=1,theta=0.7,first=0.04` | af2bf7e | 5,066 | 26,525 | 3,496 | 1,530 | 40 | 100.00 | yes |

### wind

| policy | commit | sensor | field | bearing | output | vibration | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:0.5,theta=0.5,first=0.03` | af2bf7e | 25,120 | 26,415 | 2,669 | 16,840 | 5,611 | 98.89 | **no** |
| `adaptive:0.5,theta=0.25,first=0.03` | af2bf7e | 25,515 | 26,809 | 2,835 | 16,414 | 6,265 | 99.16 | yes |
| `adaptive` | af2bf7e | 27,148 | 28,442 | 2,917 | 18,920 | 5,311 | 98.66 | **no** |
| `deadband:0.02` | af2bf7e | 40,893 | 42,189 | 4,895 | 23,407 | 12,590 | 98.59 | **no** |
| `filters:0.07,budget=1.3,growth=0.7,notify=inf,alpha=1,theta=0.7,first=0.04` | af2bf7e | 23,814 | 25,106 | 2,409 | 15,895 | 5,510 | 98.62 | **no** |
| `filters:0.07,budget=1.1,growth=0.7,notify=inf,alpha=1,theta=0.3,first=0.04` | af2bf7e | 24,029 | 25,321 | 2,669 | 14,983 | 6,377 | 98.74 | **no** |
| `filters:0.07,budget=1.1,growth=0.7,notify=inf,alpha=0.5,theta=0.2,first=0.03` | af2bf7e | 24,319 | 25,610 | 2,902 | 14,981 | 6,437 | 99.07 | yes |
| `stream` | af2bf7e | 323,471 | 323,477 | 32,395 | 193,799 | 97,276 | 100.00 | yes |

### datacentre

| policy | commit | sensor | field | fan | inlet | power | worst class, % good | valid |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `adaptive:0.3,theta=0.6,first=0.02` | af2bf7e | 4,793 | 5,605 | 692 | 4 | 4,098 | 100.00 | yes |
| `adaptive:0.5,theta=0.5,first=0.03` | af2bf7e | 5,207 | 6,019 | 653 | 4 | 4,550 | 100.00 | yes |
| `adaptive` | af2bf7e | 6,124 | 6,936 | 783 | 36 | 5,304 | 100.00 | yes |
| `deadband:0.02` | af2bf7e | 10,946 | 11,758 | 1,712 | 39 | 9,195 | 100.00 | yes |
| `deadband:0.01` | af2bf7e | 29,051 | 29,863 | 1,663 | 56 | 27,333 | 100.00 | yes |
| `filters:0.05,budget=1.05,growth=0.2,notify=inf,alpha=0.5,theta=0.5,first=0.03` | af2bf7e | 3,851 | 4,663 | 649 | 4 | 3,198 | 100.00 | yes |
| `filters:0.05,budget=1.05,growth=0.5,notify=inf,alpha=0.5,theta=0.5,first=0.03` | af2bf7e | 3,904 | 4,716 | 651 | 4 | 3,249 | 100.00 | yes |
| `filters:0.03,budget=0.95,growth=0.5,notify=inf,alpha=0.5,theta=0.5,first=0.03` | af2bf7e | 3,935 | 4,747 | 651 | 4 | 3,280 | 100.00 | yes |
| `filters:0.07,budget=1.3,growth=0.7,notify=inf,alpha=1,theta=0.7,first=0.04` | af2bf7e | 6,871 | 7,683 | 670 | 6 | 6,196 | 100.00 | yes |
