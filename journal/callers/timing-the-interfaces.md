# Timing the interfaces

## The problem

A study of 2807d74 had named two slow interfaces. A search of the history covered 40 minutes of its 20 hours, which [an index has cured](searching-the-record.md). And the Python client spent 1.2 ms of CPU on a query.
We timed every way of asking before we changed any, on `bracket up` with 100,000 sensors. These are the caller's CPU times in ms, from one run on one core of a busy machine. No query had to wait for the field.

| reply | bytes | Python's bare `http.client`, with no decoding | the Python client | `bracket query` | with `--json` |
| --- | --- | --- | --- | --- | --- |
| a sum | 259 | 0.63 | 1.06 | 34 | 35 |
| `topk(1000)` | 48,000 | 0.76 | 6.2 | 43 | 38 |
| a max for each station | 307,000 | 0.76 | 29 | 107 | 53 |
| a count with its list | 1.0 million | 1.0 | 22 | 90 | 91 |
| 48,000 sensors explained | 6.6 million | 4.0 | 200 | 446 | 329 |

We had expected Python to be the worst. But a shell script pays 30 times as much for each small query, where an empty Go program starts and ends in 2.3 ms.

## The command

`bracket --version` took 29 ms, so the time was not in the query. The packages' initialisers took 10 ms. The parser of flags took 15 ms and 3.7 MB, because it builds every command before it reads its arguments, and that garbage also brought on a collection.

A query now builds only the four commands that ask. In three alternating runs of 50 queries, one took 37, 35 and 33 ms of CPU before, and 19, 20 and 21 ms after.
A test checks that the short parser offers a query the same flags as the whole one.

Half of what is left is in the initialisers of many packages. The largest that we saw allocates 1.2 MB for the patterns that read spreadsheets.
A second, smaller program for queries would save most of that, but Bracket is one program. A script that asks often can use `bracket watch`, or a library.

## Python

About half of a small query's time is in the standard library, which reads a response's headers with its parser of e-mail. The builds below ran at the same time on one core, for 400 queries each, three times.
Taking turns had given differences that were smaller than the noise.

| each on top of the last | CPU ms for a query | gain by itself |
| --- | --- | --- |
| as it was | 0.79, 0.72, 0.59 | |
| The names of a reply's fields are worked out once. | 0.79, 0.71, 0.59 | none |
| The usual response's headers skip the library's parser (commit 411a7c02). | 0.66, 0.59, 0.50 | 16% |
| The request is also put together by hand, and sent in one write. | 0.59, 0.54, 0.44 | 10% |
| For comparison: a bare socket and `json`, with no thread and no deadline | 0.19, 0.18, 0.15 | |

**We kept none of them.** The second sets attributes that the library does not document, and the third gives up its checks of the host and the path. The brief's scripts ask about seven times a second each,
so both together would save a script about a thousandth of a core. That is not worth an HTTP client of our own between a script and its breakers.

We did not divide up the rest. It includes the hand-over to a second thread, which is what lets a query return by its deadline whatever the socket does.
A query that waits for the field costs more than these, since it checks its server's health every 10 ms.

## Large replies

Their time goes on JSON, at 2 to 4 µs for each explained sensor in both libraries. The command takes about twice as long, since it writes the reply out again. We changed nothing there.
`BenchmarkInterfaces` now takes all these figures, and [the manual](../../docs/performance.md#the-clients-and-the-command) has those of a quiet machine.
