# A lagging server ended true alarms, and kept ended ones

The checks of alarms and of the admitted bugs found these. With its link to the leader down, a follower ended a true alarm up to 17 times in 20 s. Another showed `holds` for an alarm that had cleared, for as long as the link was down. A server that woke from a pause told a scrape `no`, seconds after the others had shown the hold.

## Causes

- The follower went on asking a figure that had become a decision. A figure needs no majority, and its result ended every alarm of its name.
- One round names a cleared margin, and the follower missed it. The others tell no count that the log has, and it could not get the log.
- `/metrics` had no barrier.

## Fix

- Only an agreed result or a change of the registry makes a transition, so a figure makes none.
- Posts carry the registry's revision. A server that has known of newer questions for half a second counts nothing, and shows no state. Its scrape has only the counts.
- An agreed result ends an alarm that it knows to be off, unless its asker has that alarm on.
- A server that lacks the latest log asks the others about its alarms that are on, every 2 s. They answer with later counts, and learn nothing from the asking.
- A scrape passes the same barrier as the list of questions. If that fails, its verdicts are NaN.
- After an edit, no round from before it ends an alarm. Two servers may ask two editions at once.

## What failed

The new search found two false ends in the first version. A follower that was catching up had a question's removal but not yet its return, and ended the new hold as unlisted. It now waits while any server has a later revision, or the alarm has held lately. The other was in the search's own refusals, which had bounds but no groups, and were taken to lack every group. Such a reply now says nothing of them.

## Cost

A scrape waits for a round trip to a majority, or for a second if this server cannot keep up.

## Tests

`TestAHoldKeepsItsNumberUntilItEndsOrChangesItsMeaning` and `TestAScrapeGivesNoVerdictUnlessTheServerHasKeptUp`.
