# A chart stayed on show after its token was revoked

**Found by** the check of the operator's tools. An alarm's chart could be read behind the dialog that asks for a token.

**Cause.** Each view cleared itself when its next call failed, and a chart makes no next call. Nor do the catalog and the repair list.

**Fix.** The dialog's backdrop is opaque, which covers every view. The chart is also dropped, and read again with the next token.

**Test.** "a chart does not outlast its token", in the console's tests. The fix costs nothing.
