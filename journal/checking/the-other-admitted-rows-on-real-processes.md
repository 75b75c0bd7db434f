# The other admitted rows, on real processes

This goes through W20 to W46, apart from [the five that were tried before](five-admitted-rows-on-real-processes.md). All ran on one busy machine. A row that names a case was rerun with that case.

| row | what was tried | what was seen |
| --- | --- | --- |
| W21 and W22, a retired sensor's rate and falling report numbers | Not tried here. | They belong to bug 26. |
| W23, a paused reader of a watch | paused-watch-reader. | Still there: it read a `no` of 15 s before. Those events had left the server, so only the reader can drop them, as the client libraries do. |
| W25, a stop that hides from the feed | slow-link-hides-a-stop-from-the-feed. | Fixed with bug 3. None of 57 replies left out the newer value. |
| W26, an old edition's round ends a hold | lagging-server-ends-an-alarm-again-and-again. | Fixed with bug 7. The bare race has a unit test, and was not forced here. |
| W27, an older result ends a newer hold | Two servers whose disks took no write. One stood still with its clock eight times, as four alarms began to hold. The load then fell inside their margin. | Not reproduced, in 2,176 looks. |
| W29, a logged breach is lost at level 1 | old-leader-and-a-restart-lose-a-shown-reading. | Fixed with bug 13. |
| W30 and W31, a woken publisher or server | woken-publisher-shows-an-old-all-clear, woken-servers-metrics-deny-a-hold and lone-server-wakes-with-its-publisher. | The last still failed, and is [fixed](../bugs/a-lone-server-showed-results-from-before-its-pause.md). |
| W32, a stray reply with no jump | stray-reply-within-the-noise. | It holds. A dead unit's late reply was not tried. The promises assume that it differs by a jump or comes alone, and the known issues have the second master. |
| W33, a heartbeat that is seldom read | values-polled-less-often-than-the-heartbeat. | It holds. A tester had tried six outages with `poll_ms=0`, and none gave a wrong reply. |
| W34, a station's clock stands still | woken-station-answers-from-before-its-stop. | Fixed with bug 4. |
| W35, an instant after its reply | Three servers were stopped at random for up to 10 ms, all the time, for 80 s. | Not reproduced, in 46,964 replies. The likely cause was a loop that lost its core between two clocks, and it now reads them again. |
| W38, a summary over a silence | summary-forgets-a-silence-after-an-edit. | Fixed with bug 10. Its `change` had the same fault, which is [fixed](../bugs/a-change-went-by-the-present-period.md). |
| W39, the audit trail | Not run, since a flood takes 21 minutes. | Since bug 11 a flood pushes out only its own entries, which two unit tests show. The sizes are stated limits. |
| W40, a clock chooses between two logs | Not tried. | It needs a folder that was put back, and either choice drops only changes that were never confirmed. |
| W41, a confirmed change is set aside | old-disks-out-of-reach. | Still there, under what no program could tell. |
| W42, an acknowledgement lapses | returning-server-drops-an-acknowledgement. Also 57 new questions, each acknowledged as soon as its hold showed, while the servers were stopped at random for up to 250 ms. | None lapsed. The race of two askers was met only in the search, and is [fixed](../bugs/an-acknowledgement-lapsed-between-two-askers.md). |
| W43, a sample of another read than the last | A station was stopped at random for up to 1 s. Its meter told the time, and jumped about once a second. | In 61 exact answers, no value was older than its `sample_age_ms`. Any read of a sample may stand for it, so the old checker asked too much. |
| W44, a crash loses records | A server was killed six times under queries. | As the manual says: 6 to 39 records were lost each time, and every search said `damaged`. |
| W45, a fact that is stated falsely | Not tried. | It follows from the assumption, and the known issues have the row. |
| W46, a broken rate is trusted again | A rate was broken, edited to another and edited back. | It is trusted again, as was decided, and the next jump broke it anew. |
