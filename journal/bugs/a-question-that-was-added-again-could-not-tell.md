# A question that was added again could not tell

**Found by** the check of alarms, which left it as a known issue.

**How it showed.** One server had no link to the leader. A question with a margin was removed and added again while its value was inside that margin. It was then `unknown` on every server, also after the link was mended.

**Cause.** Results are matched by a digest of the question, which was the same as before. So the lagging server passed for one with the latest questions, and its result, in which the alarm was on, cut the new question's claim that it was off.

**Fix.** A server remembers the revision at which it saw a question go. If that name returns, it takes no result of it from a peer whose revision is earlier. Both also take their lists to differ, as after any edit, so that peer asks nothing and shows nothing until it has caught up.

**Turned down.** A number for each addition, in the registry and the digest, is plainer. But servers of two releases would then disagree on every digest, so it needs a level.

**Left.** A server that catches up by a copy of the whole registry never sees the removal, and can still put the alarm in doubt. That is never a wrong answer, and needs it to have missed very many changes.

**Tests.** `TestAQuestionThatIsAddedAgainTakesNothingFromAServerThatMissedItsRemoval`, and known/mended/readded-question-cannot-tell-beside-a-broken-link.case.
