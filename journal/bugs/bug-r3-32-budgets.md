# A token spent far more than its budget

**Found by** the checks of what this journal admits, of the open leads, and of stress. With a budget of 1, one query had 200 meters read at a cost of 10,000.

**Causes and fixes.**

- The reads that check a sensor's limits were counted but not charged. They are now paid for. A client with a budget gets only those that its question must wait for, and a verdict that needs one which it cannot afford is withheld.
- Promises and reading ahead are billed to nobody, so a question may cause them only if the budget could stream its sensors. That was tested for each question alone. It is now tested for all of a token's questions of the last 30 s together, on all servers.

**Tests.** `TestFirstReadsKeepToABudget` and `TestManySmallQuestionsShapeNoMoreThanOneBudgetPaysFor`.

**Cost.** Such tokens are refused more often, as the manual always said.

## Each server spent the whole savings

Servers told each other what was spent only afterwards, so three queries at once had 269 meters read where 120 were allowed. That news was also dropped if it was a second old or crossed an edit, and a restarted server began with full savings.

A server now spends at once only its even share of a balance. For more it tells of a claim first, and probes when every peer in touch holds the claim and the balance covers all that it has heard of. In a conflict the higher server gives way.
A new question likewise shapes bands only once the others have heard of it. A copy of the evidence carries the balances. An older server takes a claim as spending and its return as a negative cost, so no level is needed.

A barrier after the claim was rejected, since it takes two round trips. Fixed shares alone would refuse what the savings cover.
The tests are in `internal/lab/sim/chaos/budget_test.go`. The cost is one round trip between servers for a large plan of such a token, and for each of its plans while a server is lost.
Balances are kept only in memory, so a restart of all the servers together fills the savings again.

## Narrow sensors that were not narrow bands

The check with 50 small questions found 120 to 140 of 200 fed sensors narrow, and allowed 120. They were whole stations that had changed to rows, which are exact and were cheaper than the probes that the token had paid for.
No band was under 22 wide, there was no push, and there were 248 probes of the 250 allowed. So the check measured the wrong thing, and its successor counts probes and pushes.

A second reader agreed that exact rows are no narrow bands, but found the successor too loose. It allowed a second whole budget of 200 pushes, and had lost the grouped question.
It now has both questions and allows 80. Nine runs gave from 0 to 27 pushes, and the last release gave over 500.

## A regression: one distant server refused a budgeted query

**Found by** the tester of these fixes (`distant-third-server-refuses-a-budget`). A claim waited for every peer in touch, so a slow server was worse than a dead one.

**Fix.** Two claims that majorities have heard of must meet, so the rest can spend only their even shares unseen. A claim that leaves those shares is now granted once a majority has it.
The shares are reckoned on the highest balance of the last 2 s at least, since a distant server may not know of later spending. See `TestDistantServerHoldsUpNoClaimThatLeavesItsShare`, which failed first.

**Left.** A query that needs the distant server's share too must still wait for it. Granting that early would let the savings be spent twice.
