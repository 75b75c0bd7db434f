# An unedited export did not read back

**Found by** the checks of the operator's tools, of a shift in the control room and of the guards.

**How it showed.** Patching with an unedited export cleared marks whose reason was `n/a`. A reason of two lines with many commas had the export refused.
Names that an earlier release had stored with a no-break space were retired or moved to another station.

**Cause.** Reading tidies and interprets what people type, and could not tell a stored cell from a typed one.

**Fix.** An export notes each such cell by its hash, in that row's cell under the stamp (`asis.go`). A cell that matches is taken as it stands,
on an empty cluster too, and one that was edited is read as typed.

A patch also takes as they stand an id that the inventory has and, if it is stamped, a cell that repeats the stored one. That alone would do nothing on an empty cluster.

Escaping the cell was rejected: it changes what scripts read from an export, and an apostrophe is a real first letter of Dutch names.

**Test.** `TestExportReadsBackWhateverIsStored`. `checkRoundTrips`, which the fuzzer uses, now reads the export and the backup, each as the product does.

**Earlier releases' exports** have no notes, and `apply` still tidied them. It now takes a cell that repeats the stored one as it stands, as a patch does.
On an empty cluster the stamp's digest tells: if reading changed a cell, the file is read again verbatim, and that reading wins if it has the digest.
`TestExportWithNoNotesReadsBack` shows both. Exports made by df31a54 and bd47c2e, of twelve awkward inventories, read back unchanged or were refused with the cause.

**Cost.** Such an export is read twice. One whose stamp column was removed is read as typed.
