# An estimate stopped at its last question

**Found by** the last check of the operator's tools.

**How it showed.** `bracket estimate` said that it had replayed an hour, but gave no contacts at all for an exact sum every 45 minutes.

**Cause.** A replay measured its costs only up to the second nearest its last query, which could leave that query out, and the quiet time after it.

**Fix.** An estimate gives the replay its length. **Test:** `TestRareQuestionIsCostedOverTheWholeReplay`.

**What is left.** The tester's case also demands under 1.6 contacts for each meter and question, and still fails, with 1.1 to 2.5. That is no longer the estimate's mistake: the replay really makes those contacts.
Six exact sums of 200 meters, ten minutes apart, took 1,600 probes and 400 pushes, where sums two minutes apart took 200 probes each. One sum after 23 idle minutes was refused. Neither is traced.
