# Gaps in credentials

**Found by** the checks of the guards and of upkeep.

**An empty `admin-token.sha256`**, as a copy onto a full disk leaves, locked the administrator out with no warning. It was read as "there is no token", though no release has written that as an empty file.
It now counts as damaged: a running server warns and keeps its token. `TestEmptyTokenFileLocksNobodyOut` shows it.

**Going back two releases** after the first token was replaced locked the administrator out, since that release trims the file and takes the rest for one hash.
Moving the revoked hashes to a second file would drop them for every site that copies just this one, as the manual says to. Having a server infer them from a change of the file would let an older file revoke the newer token.
White space is all that both releases allow, so the earlier hashes are now written in spaces and tabs. It is an odd format, and the only one that we found which costs no guarantee. A line that an editor has changed counts as damage.
The lines of the last release are still read. `TestTokenFileIsOneHashToAReaderThatTrimsIt`.

**A party whose folder had been moved out of the site's could not be revoked**, since that folder had the only copy of its certificate. Issuing its name again left the first key good for ever.
The authority now keeps each certificate. `TestPartyWhoseFolderWasMovedAwayCanBeRevoked`. For one that an earlier release issued, the folder must still be brought back.

**`restore --trust-tokens '*'` on a new cluster** revives a token that was revoked after the backup. Take two sites that are alike up to a backup, of which one then revokes a token, and let both lose every disk.
Their backups, credentials folders, field processes and clients are then the same, byte for byte: only servers hear of a revocation. A restore must trust the token in one, so it does in the other. That is why the tokens had to be named, until [the flag went](../operating/restoring-tokens.md).

What does survive is used. A later backup brings its revocations. So does any server's disk that turns up, even one that is superseded, since servers [pass revocations on](bug-new-revoked-token-at-a-parted-server.md) to the cluster that has taken their place.
`TestLostDiskThatTurnsUpEndsARevivedToken`. We decided against keeping them in field processes too. Those hold nothing on disk, so they would forget in the very blackout that lost the servers, and the tokens would have to be named all the same.
