# A hold outlasted its question

**Found by** the search of [a hold's numbers](a-hold-had-two-numbers.md), in seeds 2165, 5503 and 9617 of its first 10,000. It is still open.

**How it showed.** A question had been made a figure, and its alarm was still on 16 s later.

**Cause.** All three traces are alike. A follower counts a hold from an agreed round, some 15 ms before it applies the edit. The leader has not heard of that hold, so the edit's entry does not end it. The alarm is left to the rule that ends any with no question, which needs a server that is sure of its log 2 s later. In these worlds none ever is.

**Wrong guess.** This was first put down to the simulation, whose edits commit although no server is sure. But a real site gets there too, if it loses its leader within those 2 s.

**What was tried.** Each cured the three seeds, and ended alarms that should have stayed on.

| attempt | what the search then found |
| --- | --- |
| End such an alarm without being sure | In seed 16, a server ended a hold that had been acknowledged, and had no cause to end. |
| On applying the edit, end the holds that the old edition's last round raised, unless a peer has told of a later revision | Seeds 55 and 2629 did the same. |

A server that is not sure cannot know whether a later edit has brought the question back, and an alarm does not name its revision. An alarm that stays on too long is the lesser harm: it did hold, and it ends as soon as there is a leader. So the product is unchanged, and the search still fails these three seeds.

**Tests.** `TestKnownBugHoldThatCrossesTheEndOfItsQuestionLastsWhileThereIsNoLeader` has the three, and `TestHoldThatCrossesTheEndOfItsQuestionEndsOnceThereIsALeader` goes on from each. `TestServerThatLagsEndsNoHoldOfALaterEdition` has the seeds that the attempts failed.
