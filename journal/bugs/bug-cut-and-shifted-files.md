# Files that were cut short, shifted or scaled still applied

**How it showed.** An export of 1,000 sensors lost its last 49 rows and half a label. It applied with exit status 0, and a feeder was then answered from 450 of its 500 sensors.
A row with an unquoted `Mill Road,east` was stored with the note "east". A SCADA's factor under `KCONV1` became a label, so 125 was read as 1250.

**Cause.** A row of an export had no visible end, and a file had none either. [The earlier entry](bug-18-misread-inventories.md) called the shifted row impossible to tell from a sound one.
That was true only of the format that we had chosen ourselves.

| option | verdict |
| --- | --- |
| Require the header's count of cells | The shifted row has that count, since it also lacks the stamp's cell. |
| More guesses from the stored labels | The guess had been mended three times, and refuses some sound rows. |
| Every row ends in `end` | Chosen. It costs 3 bytes a row, and survives sorting and filtering. New exports are no longer guessed at. |
| A closing row, or the number of rows in the stamp | Sorting moves a closing row, and deleting rows is how sensors are retired. |
| `--retire N` for any retirement | Chosen, for a cut between two rows. The old limits, over ten sensors and over 5%, let 5,000 of 100,000 go unasked. |
| Tell a new export by whether some row ends in `end` | The first sketch. A file that is cut in its first row, or a patch of one row, has no such row. So the stamp says it, with `_v2`. |

**Scales.** No list of headings will be complete, and a factor of 10 looks like feeder 10. So the two known headings are refused, and every new label that holds only numbers is named in the result.
Refusing a new heading nearly broke the exports that users hold: the last release wrote a stored `kconv1` without `label:`. Such an export keeps that label if the cluster has it, or is empty.

**Tests.** `TestExportThatIsCutAnywhereIsRefusedOrOnlyRetires` cuts an export at every byte. `TestExportOfTheSeventhReleaseApplies` reads a file that that release wrote.

**A wrong guess.** I had thought that an old export which is cut in its last label cannot be told from an edit. But it then lacks both its empty cell under the stamp and its line break, so it is now refused.
An independent check also cut a new export in a column that had been added after the stamp. Such a file must now end in a line break.
Asking that of every file was rejected, since programs that follow the released manual send none. So was refusing a last cell that is the start of the stored one: a patch from 100 to 10 is sound.

**Left.** A file with no stamp that is cut inside its very last cell retires nothing and cannot be told from an edit. The same goes for an old export whose last sensor is not stored, or that has a column after its stamp, and for a first inventory that is cut between rows.
A row with one cell too many and another too few still ends in its place.
