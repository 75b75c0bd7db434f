# A row of commas took gigabytes on the leader

**Found by** the check of the guards.

**How it showed.** A dry run of a 60 MiB patch, one row of empty cells, took the leader past 2 GB.

**Cause.** `encoding/csv` keeps about 50 bytes for each cell of a row, and only the header's length was bounded.

**Fix.** `rows.go` stops reading a row at 256 KiB, which holds the longest cell in every column.

**Test.** `TestLongRowIsRefusedBeforeItIsRead`.

**Cost.** None.
