# Adding thousands of standing questions

**Problem.** A tester saw additions slow to about 25 a second near 5,000 questions.

**Measured.** With 5,000 stored, one addition took about 37 ms of a busy machine's CPU, apart from the collector. The scheduler's comparison of the two lists took 17 ms, the audit entry's comparison 14 ms, and copying the list most of the rest.

**Decision.** We changed nothing. Each of those is one pass over the list, and a site may have 10,000 questions. So the worst is about 13 additions a second, or under seven minutes to fill a site, and a restore adds all of its own in one step.
Quicker comparisons would have to name each field of a question, and one that missed a later field would overlook an edit.
