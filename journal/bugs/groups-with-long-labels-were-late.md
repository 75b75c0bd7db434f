# A query with thousands of groups and long labels was late each time

**Found by** the check at the limits, on real processes.

**How it showed.** On an idle server, 10,000 groups by four labels of 1,000 bytes took half a second to refuse, whatever the deadline. Each such query also made the server forget every other caller's questions.

**The cause.** Making the groups quotes and hashes each name, at about 12 ns a byte. That work was not counted, so it was neither charged nor stopped at the deadline.
The result was larger than the catalog's whole cache, which dropped everything else and then that too. An engine gets its questions from that cache, so no deadline could have had an answer.

**The fix.** The groups are found in one pass and keyed in a second, and both count their bytes. So do combined sums. Names of over 24 MiB in all are the mistake `too_many_groups`, which the first pass finds in about 60 ms and the cache then remembers.
A cache no longer takes an entry that could never fit.

**What it costs.** Names of 24 to about 28 MiB used to fit, and are now refused. A new query near the limit needs a deadline of over half a second, since a search that is stopped keeps nothing.

**The tests** are `TestGroupsWithLongLabelsArePaidForAsTheyAreMade` and `TestGroupsWhoseNamesCouldNotBeKeptAreAMistakeAndCostOthersNothing`. The case is in known/mended.
It now takes a quick error for the old input, and also demands timely replies just within the limit, where the old code was late too.
