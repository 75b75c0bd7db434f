# Idle partitions and certificates

Profiles of nine servers with 5,000,000 sensors showed 0.85 cores in use on each with no queries at all. An idle node took 0.048, and a server has 17.

| change | gain |
| --- | --- |
| An idle partition's turn does not ask the kernel for its CPU time, and does not pass over its stations unless some process is overdue. | The two functions fell from 0.056 to 0.010 cores, in the prototype on 400,000 sensors. It was not measured again. |
| A field link lets go of its certificate's parsed stations. | Each collection reads 19 bytes for a station and link, and not 171. Live bytes fell from 258 to 98. |

The first has a price. A partition's first long turn counts wholly as CPU time, even if it waited for a core. An undivided site always asks the kernel.

The second changes a certificate that `crypto/tls` holds. That is safe only because listeners resume no session: resumed connections share their parsed certificates, and the next would find no stations in its own.

[A crowd of queries](a-crowd-of-queries.md) has the prefetching of a batch's stations, which came from the same study.
