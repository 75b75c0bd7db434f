# The guess about OPC UA timestamps failed both ways

**Found by** the checks of the polled connectors, of clocks, and of what the journal admits.

**How it showed.** A frozen value was answered after its device had flapped twice, after the station restarted, and after the server's clock was set back.
A value from a cache passed for one measured after `sampled_after`. The other way round, a sound temperature that dithered and then settled stayed unknown.

**Cause.** Three renewals of the source's stamp taught the lesson and two pauses undid it, however much else had been seen. The lesson lived in memory. Ages came only from the server's clock, and a steady lag was put down to a clock's offset.

**Fix.**

- The stamp follows polls once some run of renewals has been longer than chance explains (`followsPolls`). Pauses cannot undo a run of 8. Each brief pause of a value that goes back and forth under uneven stamps asks for 15 more, up to 63.
- The lesson and the clock's offset are stored in `stamps/` in the device folder, off the path of reads. The last release ignores that folder.
- A stamp that stands still ages by the station's clock (`ageing`). That replaced the memory of stamps from the future, and a second correction for clocks that go back.
- A stamp that has moved, and visibly lags, counts for `sampled_after` only from the read before.

**Tests.** `TestNoFaultThawsTheValueOfAGatewayThatStampsItsPolls` passes 2,000 seeds, and the old code fails 100 of 100. The search for dither leaves 2 nodes of 2,000 unknown, against 99 of 100.

**Cost.** `sampled_after` can take one more period. A server that is changed to stamp only changes now needs `stamps=server`, since a restart no longer forgets.

| what failed | why |
| --- | --- |
| Learn only from a long run (argued) | The dithering case makes runs of 8 within a minute, and a gateway must be learnt from 10. |
| Never learn from a value that goes back and forth (argued) | A polled value may dither too, and its death would then be missed. |
| Count pauses among the uneven steps | The search unlearnt a polled, dithering value at its second seed, after a few short outages. One seed in thousands needed even shorter ones left out. |

**Left.** A value that froze before it was first read sends the same bytes as a steady one. So does very fast dither that settles, and a polled one that dies: that is refused.
