# `refusals` and `costs` undercounted with over 200 names

Found by the third check of the operator's tools: of 400 scripts that were each refused 6 times, over 100 were given fewer.

Each list was cut to 200 for every segment and server, before they were added. Now only the final list is. A segment keeps 256 KiB of each list, about 3,000 short names,
and a server holds and sends 8 MiB. If anything was dropped on the way, the report says `undercounted`. So does one that uses an old summary with a list of just 200.

The check of the console had found that sensors which always fail together could fall off the list, which is in the order of what each blocked alone.
A cut now keeps the first 100 in that order, and fills up with those that blocked most.

Tests: internal/server/record/tally_test.go.

Cost: with thousands of names, a summary takes up to 256 KiB for each list beside 4 MiB of records, and a report over many hours reaches its 3 s sooner.
Keeping every name was dropped for that reason.

A wrong turn: dropping entries for room first added the rest again, which never ended if those alone were over the bound.
