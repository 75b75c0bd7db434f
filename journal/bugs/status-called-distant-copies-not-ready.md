# The status called distant copies not ready

**Who found it.** The check of what the project had admitted.

**How it showed.** On a sound divided site with round trips of 200 ms, each server said that only its own copies were ready.

**Cause.** Once every partition had been heard of, the survey gave the other servers 150 ms, whatever their distance.

**Fix.** Both of its waits grow by three round trips to the farthest server that is being heard, since a call may need a new connection.

**Cost.** While a server hangs, a status or a scrape of a distant site takes that much longer: 0.9 s at 300 ms.

**Test.** `TestStatusListsTheCopiesOfDistantServers`.
