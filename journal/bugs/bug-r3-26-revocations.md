# A revocation could be held off, or did not end what it should

The checks of stress, of the operator's tools, of credentials and of the sensor link found these.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| A token kept working for a minute, behind its own slow patch. | All changes were prepared under one lock. | A revocation takes only a second, short lock. A change that it overtakes checks its token again, and is prepared again if it lists the tokens. | `TestRevocationOvertakesAChangeThatIsBeingPrepared` |
| 400 requests kept a follower from reaching the leader. | They took every slot for calls. | A server passes on 4 changes at once for a token, and 12 in all. The rest wait their turn. Revocations are counted apart. | `TestOneTokensFloodHoldsUpNobodyForLong` |
| A second restore brought a revoked token back. | The first had given it a new secret. | A revocation also leaves a numbered mark for the token's name. A backup that lacks a mark is older than it. | `TestTokenThatIsRevokedUnderAnotherSecretStaysOut` |
| So did a restore of a token that one of the first releases had revoked. | They kept no trace. | Their backups bring no token back into a cluster that ran them and has revoked any. | `TestTokenThatAnEarlyReleaseDroppedStaysOut` |
| An interrupted `credentials issue` left a key with no record, and could not be repeated. | The record was written last. | It is written first, with the key, so a second run can finish the folder. | `TestInterruptedIssueLeavesNoUnrecordedKeyAndCanBeRepeated` |
| A device went on sending to a revoked station. | It checked only at the handshake. | It checks before each datagram. | `TestDeviceStopsSpeakingToARevokedStation` |

Two other fixes for the second restore were dropped. Keeping the first hash in the token changes a backup's checksum, so the last release would refuse it.
Revoking the old hash at a restore would let a rehearsal's backup end live tokens at the real site.

**Cost.** "Revoke it and restore again" no longer replaces a lost secret; add the token again instead. A backup's token is also left out if the new cluster has revoked another of the same name.
