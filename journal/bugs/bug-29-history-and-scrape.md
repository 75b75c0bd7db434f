# A look at the history, or a scrape, took gigabytes

**Found by** the check of the guards. `GET /v1/replies?limit=10000` for a question with 1,000 groups took 2.9 GB on one server and 1.8 GB on the others.
With 300 such standing questions every scrape passed 1.1 GB, again after each restart.

**Cause.** A search was bounded by records and not bytes. Questions and groups had limits, and their product had none. Prometheus's library gathers every series before it writes one. Nothing bounded how many of these ran at once.

**Fix.** A server's search stops at 8 MiB and gives `stopped_at_ms`. The questions may have 100,000 groups in all, and ask as many each second. Since an inventory or a restore can add groups unasked,
the scheduler also keeps no more than 200,000, and shows the rest as `unknown` with the reason. Their gauges are written line by line. Each token has only a few such requests in hand.

**Tests.** `TestASearchIsBoundedByBytesAndSaysWhereToGoOn`, `TestStandingQuestionsHaveABoundOnAllTheirGroups`, `TestGroupsThatAnInventoryAddsAreKeptOnlyUpToABound`,
`TestQuestionGaugesAreStreamedWithTheirGroupsAsText`, `TestOneTokenHasOnlyAFewVastResponsesInHand`.

**Cost.** `/metrics` is always in the text format. Refusing an inventory for the groups that it adds was considered and dropped: a new meter must not wait for a dashboard.
