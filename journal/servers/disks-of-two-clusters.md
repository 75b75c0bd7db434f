# Disks of two clusters

**Problem.** After a total loss, a new cluster is restored from a backup, and used to start again at generation 1. If one of the lost disks turned up in a later full restart,
its higher generation won, and changes that the new cluster had confirmed were undone. A reading of the code suspected it, and the simulation showed it.
Our first response was a warning in the docs, which mends nothing.

| which cluster wins | why or why not |
| --- | --- |
| The later, always | One disk from a mistaken start on empty volumes would overwrite the real ones. |
| The one with a majority of disks | Two old disks would overwrite the one that has the confirmed changes. |
| Neither, until someone empties a disk | It is safe, but one stale disk would keep a cluster down. |
| **The later, and only with a majority of its own disks** | The usual case mends itself. In the others the servers wait, with a line in the log. |

Those were weighed by reasoning. Where to keep the date was tried both ways:

| where | result |
| --- | --- |
| A new field in each snapshot (`267b6c3`) | An older server erases it, so after a rollback one cluster's disks looked like two. With real processes, a review lost a confirmed token that way, and left a cluster waiting with no disk lost. |
| **The first generation is the Unix time** | Every release carries a generation through, so no format changes. The number in `bracket status --json` is now large. |

**Wrong guess.** That a field which older servers skip is harmless. They also write the header again, without it. We had noticed, and thought a rollback would erase it everywhere at once.

The same review started two lost disks first. They founded, and the third server joined them and lost its disk. It now declines. The two still serve old data, since nothing can tell them otherwise.

**The price.** A second review started all three servers on empty folders by mistake, and then put back one real disk. It was overwritten, where the fourth release had kept it.
On disk that is the same as a restore with one lost disk back, so one of the two cases must lose or wait. We favoured the restore, since after the mistake the other two real disks still exist.
With two real disks back, the servers now wait until the third is stopped or emptied.

## A random identity instead

That price was higher than we had reckoned. Put the real disks back **one by one**, and each in turn is a minority beside the mistaken cluster's leader, so all three are overwritten.
"The other two still exist" held only for the first. We had turned down "neither" because one stale disk would keep a cluster down. That was the wrong guess:
a stranger can count as *missing*, and the majority then goes on after its usual 5 s. The cost is that someone must empty a stale disk, which used to mend itself.

- The identity is a field of the snapshot after all. The log's format is now 2, so an older server refuses the disk and cannot erase it.
- Format 1 disks must agree on an identity without talking, and one may come back months later. Each takes its generation divided by a million: the second in which its cluster began.
  Two disks *n* generations apart disagree with a chance of *n* in a million, and the stale one is then refused, not overwritten.
- Only a list of one server used to listen for an existing cluster before founding. Every empty server does now, which adds 0.9 s to a first start.
- Not built: stopping a running cluster when a stranger turns up. One stale disk would then take a site down.

`TestDisksPutBackOneByOneAreNotOverwritten` has the case.
