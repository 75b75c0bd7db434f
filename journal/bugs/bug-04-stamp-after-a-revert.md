# An old export undid an edit that had put things back

**Found by** the check of a control room's shift.

**How it showed.** A sensor was moved by an export, and patched back. The same file, applied again with another cell changed, moved it once more with no conflict.

**Cause.** The stamp was a digest of the content, so a file seemed to know of every edit up to the latest time that the inventory had that content.

**Fix.** When the inventory has had its content before, the stamp also has a checksum of the cluster's identity and the inventory's version. One that matches no point here, as from an earlier release or before a restore,
is taken to be as old as it could be. Doing that for all stamps would have refused fresh exports after any switch there and back.

**Test.** `TestOldExportUndoesNoEditThatPutThingsBack`.

**Cost.** Such a stamp is 8 digits longer. A first try lengthened every stamp, and then an export changed across a restore.
