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

`go test -bench Read ./internal/model/inventory`, 12 columns, on a 32-core machine with other work running:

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

## Valid files that were not what was meant

Any unknown heading was a label, so "UoM" let kW be added to MW, and "Scale" was ignored. Applying such columns was rejected,
since a heading such as "Gain" does not say whether to multiply or divide. They are refused, by a list of names and
near misses. A list errs both ways, so `label:` overrides it, and a heading with an everyday meaning, such as "Device ID", counts
only if its cell looks the part. Zero-width characters have one reading, and are dropped. Of `north` and `North` we cannot tell which
the site's queries use, so that is refused.

These rules are apart from those that a stored inventory must pass. Otherwise each new rule could lock a cluster out of its
own log. A register on two rows counts only within a station, since stations' private networks reuse addresses.

A sample with sources was saved again in 71 ways. One differed without a warning, the extra column.

## The most sensors

The stated 10,000,000 was refused after 53 s and 10.7 GB. The limit is now the largest site that was run, and rows are counted
before any becomes a sensor, which is about a fifth of the time to read. One server with four threads on a busy machine, single runs:

| file | result | time | peak memory |
| --- | --- | --- | --- |
| 10,000,000 rows, 179 MiB | refused | 2.5 s with the upload | 0.4 GB |
| 1,000,001 rows with sources, 89 MiB | refused | 1.1 s | 0.5 GB |
| 1,000,000 rows with sources | applied | 25 s | 2.3 GB |

## Patches

A patch could have been merged at the leader and replicated as a whole inventory: 4.3 MB, and a handover of the evidence. The
log holds the patch instead. If only labels and marks change, sensors keep their indexes, and the engine carries on.

Ten patches that moved 80 of 100,000 sensors, on three servers under about 330 queries/s, took 87 to 293 ms each in two runs.
One run had 4 `too_slow` refusals in 3,938 replies, cause not found, and the other none; the machine was busy. A patch of `max`
took 0.8 and 1.0 s through the command. With 1,000,000 sensors on one server, two patches of labels took 0.6 and 1.1 s.

A patch adds no sensor, because a misspelt id would then count one meter twice.

## Checking the reader after the move to columns and slices

A typed inventory, its export, and an export of the last release were saved again as people and spreadsheets would, which gave 216 files in all. Each was applied and patched
on a real server, before and after the rewrite. All 432 outcomes were the same, in the stored rows or in the message. The typed file's forms also gave the same on a site of two partitions.
No number was misread. Labels keep their text as it is written, including dates and curly quotes.
