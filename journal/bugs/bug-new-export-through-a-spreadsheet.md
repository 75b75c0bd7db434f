# Exports that came back changed from a spreadsheet, or not at all

**Found by** the fourth check of the operator's tools.

## A limit grew a thousandfold

**How it showed.** LibreOffice, opening an export as German, saved the limit `9.875` as `9875`. A value of 10 was then given as [9875, 12125].

**Cause.** Exports wrote three decimals, which look like a group of thousands. So do those of `0.125` and `1234.567`.

**Fix.** Every numeric column gets a fourth decimal there (`point.go`). That is not enough: users hold older exports, and an English spreadsheet drops the zero again.
So a stamped row is refused if a number is the stored one without its point, unless the unit changes with it or `as_is` is written under the stamp.
`TestExportHasNoNumberThatLooksLikeThousands` and `TestNumberThatLostItsPointIsRefused` show it.

**Cost.** An edit by exactly that factor needs `as_is`. With no stamp, or on an empty cluster, nothing can be compared.

**Rejected.** `9875e-3` has no mark to misread, but spreadsheets save such a cell rounded to three digits.

## `true` became `TRUE`

**How it showed.** LibreOffice and Gnumeric rewrote `true`, `Mar-1`, `(5)`, `$5`, `.5` and `5 AM`, and the apply relabelled the sensors.

**Cause.** The guard knew only formulas, and text with no letters that begins with a digit.

**Fix.** Exports guard these too (`words.go`), and the console removes that guard. Widening the old rule would have changed a stored `'true` in every old backup,
so backups keep it. In other files the apostrophe stays if the stored cell has it, or if the stamp's digest says so.
`TestExportGuardsWordsThatSpreadsheetsRewrite` and `TestStoredApostropheOutlivesTheGuardOfWords` show it.

**Cost.** Programs meet the apostrophe on more cells. An edited export with such a cell is read twice.

Other languages are in [their own file](bug-new-dates-of-other-languages.md).

## `'t Zand` became `t Zand`

**Cause.** Gnumeric takes the first apostrophe of any cell for its own mark. Doubling it in exports would change what old exports mean.

**Fix.** A stamped row is refused if its id or other text is the stored one without its first apostrophe (`rewritten.go`). `TestTextThatLostItsApostropheIsRefused` shows it.
Trying other saved forms of an export then showed a like fault: a data frame writes the feeder `17` as `17.0`, which relabelled every sensor.
`TestWholeNumberThatGainedAPointIsRefusedInText` shows that it is refused too.

**Cost.** Those edits need `as_is`.

## An export was too large to apply

**How it showed.** The export of a 199.9 MiB file gained the default columns, and passed the limit of 200 MiB. Patches may also grow an inventory past it.

**Fix.** A body whose header has a stamp may have 1,792 MiB, as a backup may, but cannot grow the inventory past what patches can.
Numbers below 10⁻²⁰ are written with an exponent, so that every export is within that. `TestExportMayBeLargerThanOtherPatches` shows the limit.

With ten million rows, a bound from the actual cells replaced that fixed allowance. Its first test left four columns at their defaults, and the room in each row hid other shortfalls: it caught 2 of 8 mistakes that were put into the bound.
`TestBulkCoversExportsAndBackups` now varies every column, alone and together, from a row with next to no room, and catches all 8. The bound itself was sound.

**Cost.** A request that declares over 200 MiB and sends nothing is refused after 2 s, not at once.
