# Gaps in credentials

**Found by** the checks of the guards and of upkeep.

**An empty `admin-token.sha256`**, as a copy onto a full disk leaves, locked the administrator out with no warning. It was read as "there is no token", though no release has written that as an empty file.
It now counts as damaged: a running server warns and keeps its token. `TestEmptyTokenFileLocksNobodyOut` shows it.

**Going back two releases** after the first token was replaced locks the administrator out, since that release takes the whole file for one hash. This is not changed.
Moving the revoked hashes to a second file would drop them for every site that copies just this one, as the manual says to. The way back is to keep only the file's first line.

**`restore --trust-tokens '*'` on a new cluster** revives a token that was revoked after the backup. Nothing that is left knows of that revocation, which is why the tokens must be named.
