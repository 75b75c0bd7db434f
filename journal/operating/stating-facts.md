# Stating facts about sources, on a site that can still go back

**Problem.** Many wrong answers came from guessing what equipment does not say. The operator may now state it in the column `assume`, and the raise to level 2 waits until every stored source is covered.
So facts must be stored at level 1, where a server of d92c87f0 may still join, lead, or take the whole site back.

| where facts live at level 1 | verdict |
| --- | --- |
| As the new field, once every server is new | An old server stops at "a column that this program does not know", so the site could no longer go back. |
| In a gob field that old servers skip | An old server's next snapshot drops them without a word. |
| As the field in memory, written as a label | Old and new servers must compute one digest of each station's sensors, so the field would need a hidden "not in force" state in every comparison. |
| In force at once, but left out of a station's digest | A station is sent its sensors only when that digest changes, so a withdrawn fact would never reach it. |
| As an ordinary label, `bracket_assume`, which the raise turns into the field | Chosen. Old and new servers hold the very same inventory, and only the leader converts. |

The inventory's digest counts the field as it would that label. So the raise leaves the digest alone, and an export from before it still applies. The price is that facts do nothing until the raise, and take a label's place.

**What counts as edited.** A source whose text changes, or a row that gains a need. Refusing every changed row would have stopped an upgraded site from mending a `max`, and from stating two facts one at a time.

**Many sensors at once.** `assume=` cannot cover a station that mixes protocols, since an unsuitable word is refused. So `assume+=` adds each word where it suits, and a selector of `inventory set` may match the source.
It travels in a JSON field of its own, which an old leader refuses. Sent as a cell, it would have become a label named `assume`.

**A label named `assume`.** While a site has one, the plain heading means the label, so its files go on applying. The alternative, as for `read`, was to make it say `label:assume`, which breaks its scripts at the upgrade.

**Breaches.** They are keyed by the source's text, and old servers drop them when that changes. A key without the options would have made old and new ledgers differ.
So the leader logs them again under the new key, in the way that a backup's travel. The station moves its own too.
That lost a breach which was logged between the leader's look and its commit, if the station died as well. From level 2, each entry carries breaches over as it is applied, and so does a late amendment.
Level 1 cannot, since old servers must reach the same ledger, and it is just where sites add these options. There each node logs again what it knows as it takes the new inventory, which also covers an old leader's edit.
What is left at level 1 is the loss of every new server before that entry commits.

**A wrong first version.** Stating a fact put the whole row under today's rules for sources. One stored pair of twins then refused the `set` for the whole site, and the check of origins took much of its time.

**Tried** by `facts-outlast-a-mixed-site`, with d92c87f0 as follower, leader and field process.

**Files.** The check that a last cell with no line break may have been cut was first deleted, since it refuses a few sound files, such as a patch from 100 to 10. That was wrong: `cut-last-cell-moves-a-meter` then failed, with a feeder of 500 answered as 200. Such a file is ambiguous, not sound-looking, and the message says what to do, so the check is back.
The guess that a file with exactly the first release's columns holds decimals read 1255 as 1.255, and is gone.

**Cost.** One real server with credentials and Modbus rows, in seconds of its CPU. Each is one run on a very busy machine, so they show only the scale.

| | 100,000 rows | 1,000,000 rows |
| --- | --- | --- |
| First apply at d92c87f0, with no column | 1.6 | 19 |
| First apply with the column, and an audit entry | 3.5 | 30 |
| Refusing the bare file, in under 1,000 bytes | 1.7 | 21 |
| `set assume+=` on every row at level 1 (before the mend above: 2.5 and 33) | 1.3 | 15 |
| `bracket level` | 0.5 | 6 |
| The raise | 1.3 | 20 |

Finding the needs parses each new source a second time, at about 6 µs. A third of that goes on a scale and an offset that most sources do not give.
