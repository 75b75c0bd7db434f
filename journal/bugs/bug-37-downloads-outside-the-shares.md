# One token's downloads made everyone's queries late

**Found by** the project's own floods, and shown by the check of the guards. A low-priority reader with 96 downloads of the inventory going made 54 of 69 of a high-priority token's queries late.

**Cause.** Only queries and watches were charged to anyone.

**Fix.** Every other read of the API is charged to a second limiter, for each request and for each 32 KiB that it writes, and the writer waits its turn. That slows whatever is making the response.
A piece costs more while queries wait for a core. Each request also holds memory there, which bounds how many one token has in hand.

**Tests.** `TestOneTokensDownloadsArePacedAndHoldNoOtherUp`, `TestOneTokenHasOnlyAFewVastResponsesInHand`. On two shared cores the case then had 3 of 335 late.

**Cost.** A server sends at most 24 MB of such responses a second, and 10 MB on two cores.

**Wrong turns.** A fixed charge of three times the work still left one query in ten spoiled, hence the charge for lag. Requests for the catalog, the case's control, did harm too, so short reads are charged as well.
The queries' own limiter was not used, since a flood of queries would then have shut out the scrape that shows it.

**On crowded cores** the case still failed, and the product was at fault. With two busy loops on its two cores, a bystander had nothing late without the downloads, and 9 to 40 of 200 to 330 late with them, by up to 1.3 s.
The fixed charge for a piece was no longer a few times its making, but about the same, so each server spent a third of a core or more on downloads whatever else was short.
A piece is now charged four times the time that it took to make, from 2 to 40 ms. The bystander then had 0 of 376 and 3 of 308 late. Test: `TestAResponseThatIsSlowToMakeLeavesMostOfACore`.
Cost: a lone export of 48,000 sensors on two cores takes 0.3 to 0.5 s, where it took 0.22.
