# A decision held between two scrapes, and no alert fired

**How it showed.** The manual left Prometheus at one scrape a minute. An overload of 40 s, with a `for_ms` of 5,000, never fired `BracketQuestionHolds`.

**Cause.** The gauges show only the present.

| option | verdict |
| --- | --- |
| Shorter intervals in the manual | Done, at 5 s. Alone it only shortens what is missed. |
| Keep `_holds` at 1 until it has been scraped | Scripts read it as the present, and two scrapers would take it from each other. |
| A count that travels with the result | Two servers that ask at once would have to agree on it. |
| Each server counts the holds that it shows | Chosen. It is an ordinary counter, whose restarts Prometheus already understands. |

A plain `increase(...[3m]) > 0` would have kept every alarm on for up to three minutes after its "no". So the count fires the alert only if no evaluation in the same three minutes saw the decision hold.
Firing for a single evaluation was rejected, since the alert would end before Alertmanager's usual wait of 30 s.

**Cost.** One more series for each group of a decision. A missed hold that closely follows one that was seen is told up to three minutes late.
A hold that ends before a server's first scrape is missed there, since its count has nothing to rise from.

**Test.** "feeder 17 holds only between two scrapes" in `packaging/testdata/alerts_test.yml`.
