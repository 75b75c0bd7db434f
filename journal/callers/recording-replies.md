# Recording replies

**Problem.** Nobody could say what Bracket had said at 03:12. The refusal log kept only counts, and read all of its 128 MiB for any question.
A reply's `cost` showed 0 to 32 for a count that took the site from 144 to 2,380 a second, because its cost was vouches.

**Where.** Each server keeps its own replies, and an id names its server. Raft would put 3,000 writes a second beside the registry, and triple the disk.
bbolt syncs twice a commit on the disk that Raft uses. Plain segment files need neither, and the oldest is deleted in one call.

**Format.** One server's 80,000 replies of `day`, in blocks of 2,000, which is 2 s. The times are from a busy machine.

| format | bytes a reply | µs a reply |
| --- | --- | --- |
| JSON | 440 | 3.3 |
| JSON and zstd | 36.9 | 5.6 |
| gob and zstd | 31.1 | 8.5 |
| gob and zstd, with ids, times and bounds in columns of differences (chosen) | 26.8 | 2.8 |
| the same, in blocks of 1 s or 5 s | 28.3, 25.6 | |

I expected columns to halve it. Compression does nearly all the work, and what is left is mostly the two bounds, which must not be rounded.
A block of two replies takes 1,000 bytes, for gob's description of its types, so a quiet server writes up to 45 MB a day.

**Searching** 2 GiB, 81 million replies, in the page cache: 38 ms to open, 5 ms for an id, 8 ms for a time, and 0.7 s to rank all of it from the segments' summaries.
A client that never called takes 21 s to rule out, even though blocks without its name are not decoded. So a search stops after 3 s and says where.

**Floods.** A stream sheds equal lines from bytes made once. An id and a record for each would undo that, and let a minute's flood push out the night.
Equal lines of one chunk share an id.

**Pushes and vouches.** The exact cost of a question is what the site would save without it, which needs a second run and does not add up: two equal questions
each cost nothing. Charging in the policy would tie the report to one policy. So the cost is counted where frames are applied, and divided outside the engine.
Dividing pushes by replies would blame a frequent loose question for a rare tight one's promises, so they go by tightness; vouches do follow the rate of asking.
On `day` the charges came to 7,058 a second over 30 s, beside the field's own 7,615 over 50 s. Probes that renew promises, and what a question still causes after its last reply, are not charged.

**CPU.** Side by side at a load average of 52, `day` took 0.921 cores a server with the record and 0.923 without. In the profile, writing and charging are 0.9%.
Neither run was valid at that load.
