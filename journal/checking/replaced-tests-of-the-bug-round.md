# The tests that the bug round replaced

A test that is replaced must be as strict as before. A reader who wrote none of them checked each test, judge, planted bug, seed and case that changed after e5d2cb5c, up to 0b0ecba4.
A verdict comes from reading, unless it names a run. Changes that only follow a new name or signature, or only add checks, are left out.

| what changed | verdict |
| --- | --- |
| The Prometheus job of the server's tests gained `honor_labels` and a target's label. | **Was weaker.** No real Prometheus ran the released job, which upgraded sites have. Two tests run it again, and pass. One had been left failing by the new `service` label. |
| A brief hold may be told under two sets of labels, in `TestAlertRulesFollowRandomHistories`. | **Was weaker.** It also allowed two alerts at once. That is refused again, and 40 histories pass. A lasting hold is judged more strictly than before. |
| The device's meter answers `resend`. | **Was narrower.** The meter that ignores it is back, and never goes back. It is shown in 9,930 of 20,000 turns, where 15,000 and 10,000 were owed. That is the cost of ordering only by proof. |
| `FuzzReplyIsParsedOrRefused` allows a DNP3 point without flags. | **Was weaker.** It allowed made-up flags in any reply. Now the reply must name such a variation. |
| Two known bugs lost their seeds, 91021 and 42000670. | The successors show the same bugs. Both old seeds now pass, and were **put back** as tests that must. |
| `rivalsSettle`, in the new judge of holds | **It hid a bug.** Without it 3 of 4,000 seeds fail, all within 20 ms. It is now 50 ms where it was 200, and may be needed only rarely. 6,000 seeds pass. `TestKnownBugTwoAskersGiveANewHoldTwoNumbers` shows the bug. |
| The other new judges: summaries' silences, `instant_ms`, floods' habits, custody and the registry's rules | Sound. They excuse only a pause that is never overdue, a wrong or stopped clock, and the ordinary callers' queries in hand. |
| Three more seeds of feeding are expected to fail. | Sound. All three fail in the same way at e5d2cb5c. |
| A steady lag or margin is a doubt, a repeat ends none by itself, and one test's lines gained `margin_ms`. | The old rows demanded a guess that gave wrong answers. The same lags must be answered with exact ages or `in_order`. |
| Two tests of `Unseen`, for `TestClockCountsAsHavingRunOnlyIfAStopWouldHaveShown` | Stricter. The bound must hold on any link, and be tight on a good one. |
| Two feed cases give the station a machine of its own. | As strict. Both fail on e5d2cb5c, and hold now. On a shared machine the old inputs left the truth out of none of 26 replies. |
| The other cases that moved to known/mended | The same steps. The case of muted warnings is stricter, since the manual can no longer satisfy it. |
| `first-added-server-has-no-audit-entry` allows level 3. | As strict. It fails on e5d2cb5c, and holds now. |
| Eight planted bugs were refitted, and one has another catcher. | Sound. All were run, and are caught. The old catcher does miss its bug now, since results teach a missed hold. |
| The judges of an earlier instant, in the lab and the audit | Stricter. They demand every report since. |
| An on-demand value's `sample_age_ms` is a period greater. | The old window left out the source's cache. The new one is as narrow. |
| `TestQueryOnTheShortcutIsAbandonedWhenItsCallerGoes` | It demanded the bug. Its successor tries four ways in, and still wants nothing left in hand. |
| `TestServerThatWasAwayInvitesNoQueriesWhileItIsBehind` | Its old stall demanded that a busy server stay unready for ever. Waiting frames and a fresh stall still keep queries out. |
| `TestQueriesEndSoonerInAnOutageAndJustAfter` needs a backlog. | The margin with no backlog was the bug. The limits are the same. |
| Two tests of sign-ins expect more revocations. | A sign-out is now one. The bound on the snapshot after 300 shifts is the same. |
| `invalid_client` gives 401, where it gave 502. | As strict. The advice is the same, and a command stops polling. |
| The console's test of an edit swaps its two roles. | The old one contradicted the manual, whose rule now has a test. |
| `TestLogAtLevel1GivesTheStatesOfTheLastRelease` leaves out `Stranded`. | Sound. The ledger is still compared, and no entry's effect reads that field. |
| Two tests of a copy begin with full parts. | **Were narrower,** since no server begins so. A first copy now has the same time limits, and passes on a steady link. The old inputs fail: one charged 3 s for a part of any size, and in the other the delay rises just as the copy begins. That copy takes 1.4 s if a part is lost, where 1.2 was allowed, and has 46 parts for 30. |
| `TestHealingMovesOnlyWhatWasLostAndKeepsCentresApart` allows moves soon after a return. | The old rule kept a centre that had returned without a copy. It now wants exactly one move for each centre gained, and no other. |
| The search of alerts ends alarms at some edits. | Sound. The real leader does so, and the judge is the same. |
| The search of custody has its operator state a stop in odd seeds, and a third start waits longer. | Sound. Those seeds start a process elsewhere, and the even ones are as before. The longer wait follows a shared station's lease, and the short one is still tested. |
| Level 3, the stamp of an export of groups, `seen_version`, `service` and the console's words | As strict. Each expects the new text exactly. |
| `trip,feeder` and the "Rating" row expect a file of groups to be refused. Another reader checked these later, at 154975b6. | As strict. Both had a sensors' number before a plain label, so either column could name the groups, and e5d2cb5c took the first. Each refusal must name the column. The old checks now run on `number:trip,feeder`, `feeder,trip` and `number:Rating`. The tests were run, and pass. |
| `TestAScanSharesOnePoll` gave way to a test of scans in any order. | **Was narrower.** The new one drives no connection. The old one is back beside it, and fails if a connection ignores its scan. |
| `TestOnlyASharedStationStopsPollingWhenNoServerHearsIt` | Stricter. It keeps both old rows and their 6 s, and adds a cut in one direction. |
| In the test of a displaced process, the operator states a stop. | Sound. The test needs a holder with no lease, and a later start now inherits one. `TestStandbyTakesOverFromAHolderThatRestartedWhileItWasAway` covers a restart with no such word. |
| The test of a jump across a restart shares a helper, whose meter's `max` is 900. | As strict. Its readings were within the old limit too. |

## New tests that nobody had seen fail

Each of five fixes in the registry was undone, one line at a time, in 17 ways: six for the conditions, four for the revocation's entry, two for the lone clock, four for the follower and one for two desks. Its test failed each time.
No Go test has a real server pass on the author of a revocation as it starts, so `audit-entry-of-a-revocation-names-nobody` is now in known/mended.
Healing's tests of an added server and of a centre that returns also fail without their fixes. Its new planted bug is caught.
