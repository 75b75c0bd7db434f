# A revocation that exited 0 was lost

**Found by** the second check of the operator's tools.

**How it showed.** Of two `credentials revoke` commands run at once, one was lost in 16 of 18 pairs, and its certificate was
deleted, so it could not be revoked again. A `replace` that met a full disk and was repeated revoked only the unused key of its
first try. `revoke site authority/` deleted the authority's key.

**Cause.** Each command read the list and wrote it anew, with no lock. `replace` overwrote the only record of the old serial
number before it revoked it. The authority was told from a party by its name as typed.

**Fix.** Every change holds a lock in the authority's folder, tokens included. `replace` signs the new key, revokes the old one,
and only then writes the folder: signing comes first so that a mistyped host revokes nothing. A name must be one folder's, and its
certificate not an authority's. `issue` had the same fault as `replace`, since it overwrote a certificate that it could not read; it now refuses.

**Tests.** `internal/transport/creds/site_test.go`.

**Cost.** None. A party whose folder is taken out of the site still cannot be revoked; the manual says to keep the site whole.
