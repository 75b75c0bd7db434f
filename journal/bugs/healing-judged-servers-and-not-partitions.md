# Healing judged servers, and not partitions

**Who found it.** The check of healing, on real processes. The check of a record against every promise added the returned centre and the server that is cut off from a partition. The check of the operator's tools found the added server that was absent at once.

**Cause.** Healing asked only whether a majority heard each server. It never asked whether a partition worked, or would work where it was sent.

| how it showed | fix | test |
| --- | --- | --- |
| With two servers of five dead and one link cut, every partition was fenced, and none was rebuilt. | A partition is fenced only if its successors are running. A server that would be among them is not counted as lost. | `TestPartitionThatCouldNotBeRebuiltIsNotGivenUp` |
| A lost server, and a cut link between the other two, blinded a partition for good. | The watch times each link, from the suspects that beats already carried. A partition works if one seat hears a majority of the seats. | `TestPartitionWithACutLinkAndALostServerIsRebuilt` |
| Two full disks and an edit blinded a partition. | A server that lacks the inventory in force is away. | `TestPartitionWhoseServersLackTheInventoryIsRebuilt` |
| By reading: a partition could be rebuilt on servers that the log no longer reaches, which never learn of it. | Beats tell each server's revision of the table. | `TestPartitionIsNotLeftOnServersThatTheLogMisses` |
| A copy to a server that could not hear one holder never ended. | Such a server is passed over, or dropped if the copy has begun. | `TestCopyThatCannotFinishGoesToAnotherServer` |
| A pair that came and went got its partition back each time. A restart during a hold put a rebuilt partition on its dead servers. | Servers whose loss causes a rebuild are marked absent. The table keeps that through a new era. | `TestPairThatComesAndGoesCostsOneRebuild`, `TestRestartInAHoldKeepsARebuiltPartitionOffItsLostServers` |
| Three added servers took a partition before any field process knew them. | Beats tell how many field links each server has. One with fewer than three others gets no seat while another could. | `TestPartitionsMoveToAddedServersOnlyOnceTheFieldKnowsThem` |
| A centre that returned got no copy for ten minutes, so the loss of another blinded the site. | After 10 s of health, a third centre outranks absence. | `TestCentreThatReturnsSoonHasACopyOfEveryPartition` |
| A new server with a dead one's number was absent at once. | The watch forgets a number when it is added. | `TestAddedServerDoesNotInheritTheAbsenceOfItsNumber` |
| A server that had missed a rebuild, or could not hear a partition's servers, called sound sensors unreachable. | It refuses as `no_quorum` if another server hears one of them, or has had a later table for a second. | `TestServerThatCannotReachAPartitionBlamesNoSensor` |

The fence, on which true replies rest, is unchanged. `Replicas.isLost` and three of the node's wrappers went.

## The searches

Healing's search never cut a single link or filled a disk, and it demanded answers only after all such faults had ended. `CutSeeds` adds both faults. `TestSiteHealsAroundFaultsThatLast` demands answers, and an end to the moves, while they go on.

The new rules ran 2,300 new seeds with `CutSeeds`, and no reply broke a promise. In one, 10000100777000216, the healed site refused an average as `too_slow`. It does the same without these rules, and was not traced. The search of lasting faults passed 200 new seeds, and failed 5 of 12 on the old rules.

Nothing had shown that `TestSurvivorsEvidenceIsNotUsed` could fail. A survivor that keeps its store is stopped by a second rule: its peers are all new, so nobody can vouch for its clock, and it dates nothing that it holds. With both rules broken, the test fails. That bug is now planted.

`TestHealingMovesOnlyWhatWasLostAndKeepsCentresApart` demanded that nothing move within ten minutes of a return. It now demands exactly one move for each centre that a partition gains, and no other.

## What it costs

- Each of the site's beats has two more numbers. An earlier release skips them, and its servers count as having the table and the field.
- Two servers that are away together for 10 s now lose all their copies for ten minutes. That used to take a minute.
- Partitions do not move to an added server until the field has been told of it.
- A rebuild onto servers that the log misses is found out only after another 10 s.

## Wrong guesses

- That a majority would call a partition's servers well, for a server that cannot hear them. Of seven, it hears only three others. One server's word is enough here, since it changes only a refusal's reason.
- That leaving out the call which gives up the clock's witnesses would let a survivor use its store. New witnesses give it up again.

## Left

- A server that cannot reach a partition stays ready, and still takes standing questions about it.
- Field links are counted, and not named. Two processes that each lack different servers can hide each other.
- A pair that is alone in two centres, and stays for over 10 s each time, still gets its partition back.
