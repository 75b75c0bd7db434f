# Combining sums

**Problem.** A script that wants `load - solar` must subtract two replies. They speak of two instants, so the difference need never have been true,
and the script must split its accuracy between them by guesswork. Counts outside a range have the same fault.

| design | verdict |
| --- | --- |
| A tree of questions that share an instant | General, but the planner would have to divide the width between the branches, and a sensor in two of them would count twice. |
| One sum in which each sensor has a weight | Chosen. A probe's gain is its weighted width, so the cover, the blockers and the refusals need nothing new. It cannot combine counts or extremes. |

Only the second was built. A weight is looked up by a byte for each sensor, with a bit for each sum, which is where the limit of eight comes from.
Factors are added and applied in decimal when a verdict is close: `0.1 * 3 > 0.3` is true in floats.

**The policy needs the weights too.** The planner alone gives true answers, so I thought of leaving the policy as it was. `bracket replay` of one question a second over two feeders of
300 meters, as cost a second after the warm-up. Vouches are 82 of each figure, and every run was valid.

| question | promises priced by weight | not |
| --- | --- | --- |
| `A - 0.1 * B` within 400 | 155 | 256 |
| `10 * A - B` within 4,000 | 155 | 377 |
| two questions, `A` within 200 and `B` within 2,000 | 185 | |

**A range** is the existing count with a second threshold. The quick read places each sensor against both, and the policy gets both as marks.

**Several labels** name a group by a row of CSV. A list in the reply would have needed a new key in both clients, the metrics and the console.

**Checked** by the random trials, which now ask all three forms, and by a real run of 21,136 such queries over 5,000 sensors, which the bench and the audit both passed.
