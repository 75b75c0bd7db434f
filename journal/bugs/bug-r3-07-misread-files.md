# Files were still misread

**Who found it.** The check of users' reports, and that of what this journal admits.

| how it showed | cause | fix |
| --- | --- | --- |
| A German spreadsheet's `1.250` became 1.25. | Commas between cells counted as proof of a decimal point. | They do not. Proof is a clear decimal, the stored value, or a stamp that fits. `inventory set` and `estimate` follow the same rule. |
| An export that had lost a row or its points founded a site. | An empty cluster ignored the stamp's digest. | It refuses an export that does not fit, unless `--if-version 0` confirms it. `--inventory` cannot confirm. |
| Feeder `17` was cut to `1`. | Only exports were checked for a final line break. | Any file that lacks one is refused if its last cell begins the stored one, or is a new value that begins another sensor's. |
| A row with a cell too many and another too few applied. | Rows with `end` skipped the checks of content. | They get the check of spaces, and are refused if a stored label has moved to a column that never had that value. |

**What failed.** The first release's exports have three decimals and no stamp, so no digest can vouch for them. They are told by their columns, and pass unless a number ends in a zero, which that release never wrote.
A tester then edited one to a German `1.255`, and it applied. So the exception now holds only for a first inventory. Elsewhere the cells must repeat the stored ones.
The old guess from likeness would refuse sound new rows that have `end`, so those get the exact rule above instead.
[An earlier entry](bug-cut-and-shifted-files.md) rejected the rule about prefixes because a patch from 100 to 10 is sound. That still passes, since a patch of one column would hardly repeat the stored value.
My first rule also compared a new source with other rows' sources, and refused a sound file. Every source is unlike the others, so that is no sign of a cut.

**Tests.** Those of `misread_test.go`, one of which cuts four files at every byte, and `TestEmptyClusterTakesAChangedExportOnlyOnceConfirmed`.

**Cost.** Some sound files are refused, each with its cure: an English one whose only decimals are like `9.875`, and one with no final line break whose last cell begins another.

**Left.** A first inventory with just the first release's columns still reads `1.255` as a decimal.
With no stamp, a first file or a patch that is cut between rows, or inside a value like no other, has the very bytes of a sound one. So has a new row of an export with two slips and no space after the separator.

## Why no reader can mend the rest

In each pair, the server has the same state and gets the same bytes, so it must do the same to both.

| the bytes | a sound file | a damaged one |
| --- | --- | --- |
| A header, and `a,load,0,500` with its line break | The site has one sensor. | A second row was lost. |
| A header, and `a,load,0,50` with none | `max` is 50, from an editor that writes no final line break. | `max` was 500. |
| The first release's columns, with `1.255` | It is that release's unedited export. | Someone typed in 1255, the German way. |

A patch that is cut between rows is like the first pair. The cut may come before the request is made, so its length shows nothing, and reading the file again gives the same bytes.
Applying is wrong for the damaged file. Refusing is wrong for the sound one, and would not be brief: it would turn away for good every hand-written first inventory and patch, every file from such an editor, and an old export, all of which are promised to apply.
Asking for a count or a closing row would refuse those same files until they were changed. Taking the wider reading of `1.255` is no cure, since the export must come back as it was.

`TestKnownBugFileWithNoStampCanBeMisread` and `TestKnownBugPatchThatIsCutBetweenRowsApplies` show each form.

**The second reader** agrees about the first pair, a patch that is cut between rows, and the third pair. The second pair is rejected. The released manual nowhere says that a file may lack its final line break, and the refusal ends as soon as one is added.
That is the price that `9.875` already pays. What is left to try is to refuse every file with no stamp that stops in an unquoted cell with no line break. It needs a step in the changelog, since some scripts write such files.

**That refusal was not made.** RFC 4180 says that the last record of a CSV file may lack its line break. Every file from a program that writes it so would be refused, each time, and a script has nobody to add the break.
The second reader has not seen this answer, so the form counts as open, and not as unfixable.
