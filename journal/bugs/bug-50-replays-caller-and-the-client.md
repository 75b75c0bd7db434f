# Replay's caller is not quite the Go client

**Found by** a check of the changes to tests, which was cut off before it gave a verdict, and by the work on bug 44.

**How it differs.** The check's unfinished draft makes the simulated caller stricter in two ways. With an interim refusal in hand it stops waiting as early as the client does, and it brings no shed query to a server that has lately been overloaded.
We infer that the caller is kinder than the client in those. It is harsher in one: it keeps the latest interim refusal, where the client keeps the tightest.

**Open.** The draft was not tested, and is not kept. So replay's counts of needless refusals are only close to a real client's. `bracket bench` uses the real one.
The server's side is no longer a model: see [the desk](../callers/the-desk.md).
