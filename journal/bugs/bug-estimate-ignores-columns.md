# `estimate` ignored columns without a word

**How it showed.** With bad readings marked under `Good`, `TagQuality`, `OPCQuality` or `StatusCode`, it reported 100% answered where 47.6% was right.
One row from 50 minutes before the rest gave 0.18 contacts a second for 1.04. Exports with `t_stamp`, `path` or a row number were refused.

**Cause.** A heading that no pattern knew was dropped, and the last of two like headings won. [The earlier fixes](bug-24-estimate-misreads-exports.md) had each taught the reader one more form.

**Fix.** Every column has a part in the layout or is named in the output, so the next unknown heading is no longer silent. A reading must be good in all its columns of quality.
Refusing unknown columns was rejected, since most exports have units or descriptions.

- `id` is a row's number in one export and the sensor in another. Always preferring `name` would have broken the second, so the first row that names a known sensor decides.
- In a column of truth values 0 is bad, and in OPC UA's it is good. So each column is judged by itself.
- A long gap is left out if no sensor has two readings before it. Beginning at the last sensor's first reading was rejected: one that rarely changes would have cut most of the export.
  Any other long gap is now reported from a tenth of the export's length, and not only from an hour.

**Other ways of saving.** Two inventories and two exports were then saved in 251 other forms. That found one needless refusal, of Macintosh line endings around a cell of two lines, which is mended.
`estimate` takes `(5)` and `5-` for bad readings, and says so. An inventory's `north.` is another value than `north`, and a plain file's `17.0` another than `17`, since labels are text.

**Tests.** `TestEveryColumnIsReadOrNamed`, `TestOldRowsGiveOnlyStartingValues` and `TestEveryFormOfAnExportReadsAlike`.

**An independent check** then found three faults in these rules.

- One row number that equalled an id was enough to choose the column of names. Counting matches would fail too, where ids are 1 to 100,000. The column in which ids most often recur is now chosen, since a row's number never does.
- The rows of one scan are milliseconds apart, so the first of two scans passed for old rows. A gap must now also be long for the sensor that is read most often.
- Reading `StatusCode` made `0x00000000` a bad quality. Hexadecimal codes are now read.

An export that begins with one reading of each sensor and a quiet half hour has the bytes of one with old rows. It still loses that half hour, and the output says so.
