# A query with thousands of groups and long labels was late each time

**Found by** the check at the limits, on real processes.

**How it showed.** On an idle server, 10,000 groups by four labels of 1,000 bytes took half a second to refuse, whatever the deadline. Each such query also made the server forget every other caller's questions.

**The cause.** Making the groups quotes and hashes each name, at about 12 ns a byte. That work was not counted, so it was neither charged nor stopped at the deadline.
The result was larger than the catalog's whole cache, which dropped everything else and then that too.

**The fix.** The groups are found in one pass and keyed in a second, and both count their bytes. So do combined sums. A cache no longer takes an entry that could never fit.

**A wrong guess.** We took it that an engine gets its questions only from that cache, so that no deadline could have had an answer. Names of over 24 MiB therefore became the mistake `too_many_groups`.
But a query comes with its question, and the second reader of the case found that the release answers this one in 1.2 s. The limit is gone again, since the counting alone keeps replies on time.

**What it costs.** A query with tens of megabytes of names needs a deadline of a second or two, since a search that is stopped keeps nothing. One that does not fit the cache is looked up each time, as it always was.

**The tests** are `TestGroupsWithLongLabelsArePaidForAsTheyAreMade` and `TestGroupsWhoseNamesCannotBeKeptAreFoundAndCostOthersNothing`. The case is in known/mended.
It also demands timely replies for names that just fit, where the old code was late too, and an answer to both queries if the deadline is long.
