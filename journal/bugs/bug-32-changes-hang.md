# Changes hung, or lost their result, beside a one-way cut or a hung disk

**Found by** the check of the operator's tools.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A change at a follower that could hear the leader and not reach it took two minutes. | It pinged for as long as heartbeats came. | It gives 503 after 3 s, so the command tries another server. | `TestChangeEndsSoonAtAServerThatCannotReachItsLeader` |
| With one disk hung, `token add` made the token, gave 504 and never printed it. | A wait for every disk that ran out was called an unknown outcome. | The result names the servers whose disks lag as unconfirmed. | `TestHungDiskLeavesAChangeUnconfirmed` |
| A removal left only the leader and a hung disk. | It counted heartbeats. | It counts the servers that store a fresh entry within 3 s. | `TestRemovalMustLeaveAMajorityOfDisksThatWork` |
