# The documents disagreed with each other

Found by the listing of every promise, in 24 places. Changes had been described in one of the manual, the API's description, the help and the audit's table, and not in the rest.

Each was checked against the code, and now says what that does: who may mark a sensor, what a lying station can do, what priority gives, which commands stream,
what `--changes-only` shows, what a watch takes, what a backup holds, and when `version` can fall. No behaviour changed, so there is no new test.

A reader who had not written the manual then found 18 of the 24 settled, and gave words for the rest.

## Where the manual promised less than the brief

The same listing had 31 such places, Q1 to Q31.

| outcome | items | why |
| --- | --- | --- |
| The product now keeps the promise, and the caveat is gone | Q10 for one machine's clock, Q16 | [Clocks](bug-23-clocks-that-stand-still.md), and [refusals beside faults](bug-44-refusals-beside-faults.md). |
| It is a term of the contract | Q1, Q2, Q3, Q6, Q8, Q9, Q23, Q26 | These make the brief's words exact: what is true, how bounds round, and what a server with no majority may say. |
| It is a rule of the benchmark or the audit | Q12 to Q15 | They say what a run proves, and promise nothing. |
| It gives nothing up | Q4, Q7 | The brief itself puts a sensor that is not heard at its limits, and those are older than no interval. |
| It cannot be done | Q5, Q11, Q20, Q24, Q25, Q30 | No server can bound the network's delay, or take back bytes in a reader's socket. One of two servers is no majority. A value that can jump unseen must be read. A dead device behind a gateway that repeats it, and old disks with the rest out of reach, look the same as sound ones. |
| Only more throughput would cure it, so it is a known issue | Q18, Q19, Q22, Q27, Q28, Q29 | |
| It is an open bug, and a known issue | Q10 for two machines, Q17, Q21 | |
| It stays by decision | Q31 | Servers and field processes upgrade together. |
