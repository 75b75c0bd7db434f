# Full disks, a damaged file or a lost partition stopped more than they should

The checks of the operator's tools, the engine, open leads and the journal's admissions found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A divided site was blind after a restart on full disks. | A placement needed room. | It means nothing after its group, so full disks do without it, as they do without seats. | `TestFleetingAsideNeedsNoRoom` |
| One full disk and one breach delayed a rejoin by 15 s, and cost all evidence. | The disk acknowledged nothing past the breach. | It does without an aside once that is committed, and so is on a majority already. | `TestFullDiskThatMissedAnAsideHoldsUpNoRejoin` |
| With no inodes left, no group was founded. | The note needed a new file. | The file is always there, and is only renamed. | `TestNoteNeedsNoNewFile` |
| Each restart of a full disk renewed the evidence. | Its higher promise made its note seem another group's. | The note counts only until the server has sat in this group. | `TestFullDiskWithAHigherPromiseRenewsOnlyOnce` |
| A damaged `recalled-breaches` stopped a server. | It refused on purpose. | It starts, founds nothing, and sets the file aside once it has rejoined. | `TestServerWithADamagedCopyOfItsBreachesRejoins` |
| A station that was moved off a lost partition stayed unreachable. | Only its own partition could redirect it. | It asks the site's partition every 3 s. | `TestStationOfALostPartitionAsksTheSiteWhereItBelongs` |

Simply sending that station back to the site's partition would have emptied its list of sensors, so it would have missed excursions for the whole outage.

The design review also found Raft's incoming messages unbounded. Those beyond 64 MiB are now dropped; see `TestMessagesForAStalledMemberAreBounded`.

**Still open.** A partition that has lost two of its three servers is not placed anew by itself.
