# Inventories that passed the guards and were misread

**Found by** the check that played a shift in the control room, and the second check of the connectors.

**How it showed.** `Mill Road, east` without quotes put a meter on feeder "east", and a feeder of 700 was answered as 300. A `Scale` column that was
applied before its sources was ignored: 230 was answered as 2300. A row behind `#` became a sensor, and a node was counted twice if one URL ended in `/`.

**Cause.** Empty cells beyond the header were let through, and the last column is usually empty. Options were reviewed only beside a
source. Nodes were compared as text.

**Fix.** A row with more cells than the header line is refused, and so is one that begins with `#`. A column that looks like an option
is refused with or without a source, and a patch that gives a sensor its first source is checked against its stored labels.
URLs and node ids are compared in one spelling. `Max rate (%)` is refused too, since headings lose their symbols and it was read as an absolute rate.

Allowing long rows when every row is as long was rejected: a patch of one row would pass.

**Tests.** `TestRowThatWouldBeMisreadIsRefused`, `TestFirstSourceMustHoldTheStoredScale` and `TestSourceIsReadByOneRow`.
`TestOptionOfASourceInItsOwnColumnIsRefused` asserted the fault, that such a column is accepted without a source, and now asserts the opposite.

**Cost.** A file whose rows end in a separator that its header lacks is refused.

## A shifted row in an export

**Found by** the check of the fixes. A row added to an export without the stamp's cell, but with an unquoted `Mill Road, east` and an empty last label,
had the header's count of cells. It was stored on feeder "east". A header that ends in a separator had the same gap.

**Fix.** In a row that has a cell which it might have lacked, text followed by a separator and one space is refused, unless the whole row is padded so.
Exports quote a cell that begins with a space, so none is refused. `TestSplitCellIsRefusedWhereARowMayBeShort` shows it.

**Cost.** One stray space before a cell that follows text is refused in such a row, with its cause, unless the sensor and all its labels are stored.

**Without the space** the row has the shape of a sound one, so only its content can tell. `split.go` tries each join of two unquoted cells, and refuses the row
if one puts more labels on values that stored sensors have, or takes text out of a label that holds only numbers. `TestShiftedRowIsToldByTheStoredLabels` shows it.
A stored row is never refused, since all its labels are known. A sound new row can be, such as the first on feeder `17A` at a new address: `as_is` under the stamp lets it in.

**What cannot be told.** Under `feeder,address,note` and the stamp, `17,Mill Road,east,` is what a spreadsheet saves for the note "east", and what someone types
for the address "Mill Road,east", no note and no stamp. A reader must refuse both or neither. The same holds on an empty cluster, which has no labels to compare.

**Rejected.** A stamp in the first column would catch every such row, but the released manual promises the last, and scripts take `id` from the first.
Comparing with the file's own rows would refuse some first files that a spreadsheet has padded, since among thousands of rows a few look shifted by chance.

## One point under two names

**Found by** the check of the fixes. A node that was listed by `ns=` and by `nsu=` counted twice: 160 for 80. So did a register under a host's name and its address.

**Cause.** Only the inventory looked for a source that is used twice, and it knows neither the namespaces nor what a name resolves to.

**Fix.** `twins.go` notes where each value came from: the peer's IP address and port, and for OPC UA the server's and the namespace's URI.
Sensors that meet there under different spellings are unknown, and the log and `bracket check` name the other one. The inventory now also sees through
a port with leading zeros, a closing dot and the forms of an IPv6 address. `TestOneOriginUnderTwoNamesIsUnknown` and `TestSourceIsReadByOneRow` show it.

**Cost.** A map lookup for each register or node read.

**Left.** A device with two IP addresses, or one that answers to any unit number, looks on the wire like two devices with equal values.
