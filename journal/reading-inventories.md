# Reading inventories

Inventories come from spreadsheets, and a misread limit makes replies false without any sign. So the aim was that a
file either reads as its author meant or is refused with a line number.

## Numbers with two readings

`1.234` is a decimal or a thousand. Choosing by separator (semicolons mean decimal commas) misreads the many
semicolon files that use points. Refusing every such number would refuse our own export, where a `max_rate` of 1.125
is ordinary. The reader takes it as a decimal and, at the end of the file, demands that the other numbers bore that out.

One sample was saved again in 70 ways. 34 gave the same result, 22 were refused, 12 changed a value on purpose and
showed just that change, and two differed without a warning: an extra column, which is a label by definition, and a
label `3` rewritten as `3.0`, which is text and was left alone. Two refusals named the wrong cause: a period of `1,000`
was reported as "period_ms is 1". A row's error now gives way to the doubt about a number in it. Files whose lines end
in a bare carriage return are refused with advice, not read.

## A million rows

`go test -bench Read ./internal/inventory`, 12 columns, on a 32-core machine with other work running:

| version | 100,000 rows | 1,000,000 rows | allocated for the million |
| --- | --- | --- | --- |
| one growing slice of sensors | 0.39 s | 5.5 s, and 3.5 s in a second run | 1,554 MB |
| blocks of 256, and a short path for whole numbers | 0.30 s | 2.2 s | 756 MB |

I expected parsing to dominate. The profile put 1.4 s in growing slices and 0.4 s in the CSV reader.

Text columns are interned and indexed by a counting sort. The 100,000 sensors of `day` hold 26 MB once read, and
4.3 MB in the stored form, which takes 61 ms to write and 315 ms to read and validate.

## Marks and files

At first an empty `out_of_service` cell put a sensor back in service. That loses a mark made between an export and
its apply, so a file now never clears one.
