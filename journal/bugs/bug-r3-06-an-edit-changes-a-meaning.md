# An edit or a spelling changed what a question meant

**Who found it.** The checks of questions, under stress, and of earlier leads.

**How it showed.** An operator in the south gave one sensor `label:rating`, and the north's overload alarm said no. Another wrote `Spare`, and an alarm with `state!="spare"` became a mistake.
Making the label `kv` a number turned `11.0` into `11`, and an alarm lost a sensor. `rating/2` was compared with the column `rating_2`.

**Cause.** Names and values are looked up in the whole site, so any row can change them. Only two kinds of mistake were checked before an edit.

**Fix.**

- No file or patch may give a label and a number one name. Stored sites, backups and unedited exports keep theirs. The rule goes by columns and not cells, since an empty label hid a number just as well.
- A look-alike value is a mistake only among the sensors that the rest of the selector takes. That also protects scripts, whose queries are not stored.
- A number's values are compared as numbers.
- `query.Proposal` is the one check of a change. It refuses any new mistake in a standing question, except that its sensors are gone. It also refuses a change of a column's kind that would alter what a question or a scope takes, as `kv=~"11.0"` with its unescaped point would.
- A number's name followed by `/`, `+` or `-` is refused.

| rejected | why |
| --- | --- |
| Prefer the number to the label | It changes the meaning on sites that have both. |
| Skip the check of spelling for stored questions | The alarm would then quietly count the spare transformer. |
| Refuse every edit that silences a question | A switching that empties a feeder must not wait for an administrator. |

**Tests.** `TestEditKeepsWhatAStandingQuestionMeans`, `TestNamesAndValuesMeanWhatTheySay` and `TestScopeKeepsItsSensorsWhenALabelBecomesANumber`.

**Cost.** An edit now resolves every standing question that names a column which it touches, and not only those with numbers. It skips the others, which it used not to.

**Left.** A script's query over both regions gets the error about `Spare` until the label is mended. A script's pattern, unlike a stored one, is not checked when a label becomes a number.

Two small bugs were mended beside it. An operator could not change `label:read`, which was taken for the field. A sensor whose two thresholds overlap was not counted as certain (`TestSensorWhoseThresholdsOverlapAlwaysCounts`).
