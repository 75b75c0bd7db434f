# Nine servers, in the round on pressure

Each question was written here before machines were borrowed for it.

## What still stops five million sensors?

Five million sensors and their field do not fit on 32 cores. And no run on one machine shows what d92c87f0 did on nine: it refused 14.5% of queries while its servers were 55% busy.
Since then, refusals share their blame, a server's nodes take their turns together, probes are paced by the field's links, and one gate admits queries.
We want to know whether five million is now valid. If not, we want the profile of a real server, and the seconds and classes that fail, while there is time to act on them.

The smallest cluster for that has nine servers and three senders of eight cores, and 16 field hosts of four cores with six processes each.
