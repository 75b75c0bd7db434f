# A token spent far more than its budget

**Found by** the checks of what this journal admits, of the open leads, and of stress. With a budget of 1, one query had 200 meters read at a cost of 10,000.

**Causes and fixes.**

- The reads that check a sensor's limits were counted but not charged. They are now paid for. A client with a budget gets only those that its question must wait for, and a verdict that needs one which it cannot afford is withheld.
- Promises and reading ahead are billed to nobody, so a question may cause them only if the budget could stream its sensors. That was tested for each question alone. It is now tested for all of a token's questions of the last 30 s together, on all servers.

**Tests.** `TestFirstReadsKeepToABudget` and `TestManySmallQuestionsShapeNoMoreThanOneBudgetPaysFor`.

**Cost.** Such tokens are refused more often, as the manual always said.

**Left open.**

- Servers tell each other what was spent only afterwards, so queries that come at once can each spend the savings. The overdraft is repaid before the token gets another probe. Giving each server a share would refuse a query that the savings cover, so a fix needs a reservation that waits for a barrier. That was not tried.
- The check with 50 small questions found 140 and then 120 of 200 fed sensors narrow, where it allows 120 and its control has 60. By reading, the probes that were paid for make a station change to sending rows, which it does to save bytes. That was not traced.
