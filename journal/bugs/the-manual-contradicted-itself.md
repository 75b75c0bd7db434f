# The manual contradicted itself, and had weakened its promises

**Found by** those who listed the promises and the admitted bugs of e5d2cb5c: 20 disagreements, and 14 promises that were stronger at d92c87f0.

**Cause.** A page or the changelog stated a rule without its exception. Several promises were reworded after a failing run, and two were lost when the manual was shortened.

**Fix.** Where the product keeps the stronger promise, the manual gives it again. Otherwise the pages agree, and the shortfall is a known issue. **An open row below is not a fixed bug.**
"Ran" means on real processes or in a test that was run for this. "Read" means from the code. "As listed" means that nothing has changed it, and that it was not tried again.

| item | subject | verdict | basis | the manual now |
| --- | --- | --- | --- | --- |
| 1, D5 | A client returns by its deadline. | Open: a Go client that was frozen first reads what came. | As listed | clients.md links the known issue from its promise. |
| 2 | Only a flood makes replies late. | Open: so do a cold start and a want of cores. | As listed | "Only" is gone, and the known issues are linked. |
| 3 | A flooder gets as many answers as before. | Open, for new counts on a divided site and for some sums. | As listed | The promise stays, with a link to them. |
| 4 | Exact questions jam no narrow link. | Open, for their first second or two. | As listed | The manual agreed. The tenth release's changelog claimed too much. |
| 5, D9 | A refusal is the narrowest. | Open, in more ways than the two that were named. | As listed | The promise stays, and points to all of them. |
| 6, D2 | A stopped clock brings back no fed value. | Kept, since [the fix of the feed](a-fed-value-went-back.md). | Its tests | The exception is gone. |
| 7, D3 | A feed may write out of order. | Kept, by the same fix, to within 100 ms for values with next to no age. | Read | The assumption is gone. `margin_ms` only avoids refusals. |
| 8 | The known wrong answers were closed. | Open: the known issues list those that remain. | As listed | The manual agreed. That changelog claimed too much. |
| 9 | Clocks need not show the same time. | Open, for a clock that stamps MQTT messages. It is trusted to 100 ms, and refused only beyond a second ahead. | Read | promises.md has the exception. It is a new known issue. |
| 10 | A sensor is at worst between its limits. | Open: an unread on-demand sensor has no bounds, since its limits are unchecked. | As listed | The glossary speaks of unreachable sensors. The known issue is widened. |
| 11 | An unbegun refusal has the limits. | Open: it has none if there was no time to find its sensors. | As listed | promises.md gives both conditions. |
| 12 | Nothing else ends an alarm. | Only wording: a sensor's own alarm goes with it. | Read | The list has that too. |
| 13 | A hold is saved before it is shown. | Open, on a disk that fails or takes over half a second. | As listed | The manual agreed. It is a new known issue. |
| 14 | A when-asked device is read once a period. | Open, for markers, retries, restarts and edits. | As listed | The manual agreed. That changelog claimed too much. |
| 15 | A stored source without its fact goes on working. | Reversed on purpose: it is [no longer read](stored-sources-were-guessed-at.md). Open: `shared_key` still does nothing at level 1. | Ran: refused at level 1, answered after the raise | upgrading.md says so. It is a new known issue. |
| 16, D14 | Narrowed limits take effect, and name no silent sensor. | Open. The sensor keeps its wider limits, and a restore names it. | Ran: 0 to 500 after `max=100`, named only after the restore | The manual agreed. That changelog claimed too much. |
| 17 | Report numbers keep rising. | Open at level 1, and by way of an empty inventory. | As listed | Only that changelog promised it. |
| 18 | Another server would say `too_slow` too. | Open, between distant centres. | As listed | clients.md links the exception. |
| 19 | Only an administrator sets numbers. | Kept. The limits' table was loosely worded. | Read | It says labels. |
| 20 | `member replace` is not listed. | Fixed. It is another name of `member add`. | Ran | The list is made with other names. |
| D1 | `instant_ms` is the reply's instant. | Kept, since [its fix](a-relayed-reply-was-dated-late.md). | Its tests | Restored. |
| D4 | A late copy is just dropped. | Open: it is doubted if no server can check the clock. The true answer wins. | Read | feed.md lists when. |
| D6 | A slow name server makes no query late. | Kept, by both clients. | Ran | Restored. |
| D7 | A caller within its share does not wait for a turn. | Kept: the turnstile and the gate let it in at once. What floods still cost it is listed. | Ran their tests | Restored. Beyond its share it may wait half its deadline, and not a quarter. |
| D8 | One server answers 60,000 queries a second. | Open: 45,000 is what was valid. | As listed | Both figures stay. |
| D10 | Silence widens a sensor at once. | Kept with no age. Open with one, though replies are true of their instant. | As listed | older-instants.md no longer says that all promises hold as they are. It is a new known issue. |
| D11 | A true value is the latest sample, and limits are checked. | Kept. A when-asked reading stands for a period, as any sample does, and its limits are now [checked each minute](a-read-had-one-date-for-two-things.md). | Its tests | promises.md gives the check. |
| D12 | The station looks for a second master, and for changed namespaces. | Open: a stated fact turns that off, so a false one goes unseen. | Read | It is a new known issue. |
| D13 | The saving is 15 and 1.4 times. | Open. 10 and 1.3 are from other sites, and the old ones were not replayed. With an age there is no lead. | As listed | The figures stay. The last is a new known issue. |

**Also mended.** A restore keeps `version` only from level 3. An upgraded console cannot make changes under an older leader. The assumption about DNP3's order is among the others. Closing the sending side no longer loses a quick reply.

**What it let us delete.** The manual had grown by 1,000 words with the fixes, and is back at its earlier length. Repeated explanations became links, and the figures of three centres, which were of an earlier version, are now only [in the journal](../checking/centres-and-partitions-on-real-machines.md).

**Tests.** `TestQueryDoesNotOutwaitItsDeadlineForANameServer` is new, and passed at once, since that promise was never broken. `TestCommandReferenceIsCurrent` covers item 20. No test can compare the meaning of two pages.
