# Upgrading from real releases

The tests of migration read files that earlier releases once wrote. They do not show that the changelog's steps work with the real programs,
and nobody had upgraded a site that is large enough to be divided. So we built the last three releases, ran sites with them, and upgraded those.
We found no lost data and no wrong answer. The changelog lacked one fact, and some runs were late.

## Stored data

Each site had three servers over TLS, a Modbus meter, an OPC UA server and 2,006 sensors. Its labels and quantities had names that now mean something,
such as `Number: pole`, `KCONV1`, `deadband`, `end` and `topk`. It also had a mark of service and a revoked token and, as far as its release allowed,
standing questions, a record of replies and a stored reading outside the limits.

We compared the contents at every server, before any station had started. We then applied the old export, changed an OPC UA namespace behind the old device folder,
and restored the old backup and a new one on empty folders.

| release | checks that held |
| --- | --- |
| 2807d74, stopped | 79 of 79 |
| 2807d74, killed | 79 of 79 |
| bd47c2e | 51 of 51 |
| df31a54 | 40 of 40 |

The checks of 2807d74 include its command, and its Go and Python clients while the new servers were restarted and killed. Its `backup` and `restore --trust-tokens` are refused, as the changelog says.
The device folders held no IEC 104 permission and no replies owed on a serial line.

One early run seemed to lose recorded replies. We had killed the old servers within 2 s of them, which that release says it may lose.

## A site of 400,002 sensors

To fit four cores, the site had 802 stations, and nine sensors in ten sampled every 20 s. It took 20 queries a second.

| CPU | outcome |
| --- | --- |
| four cores | It was in four partitions 9 s after the old servers had stopped, and answered after 11 s. None of 1,803 replies was wrong, and all were answers after the warm-up. The queries began while the servers were down, and 77 found none. |
| two cores, shared with six other sites | It was divided after about 35 s, and answered none of the 90 s of queries. None was wrong. It answered once those had ended. |

In both, every row was equal, `version` never fell, and the two readings outside the limits stayed in the replies with their station away.
The division raised `inventory_version` from 2 to 3, which we had not expected. The changelog and the manual now say so.
We did not try five servers, where partitions would also move.

## The rolling upgrade

This is `audit/upgrade.sh`, with 10,000 sensors and 90,038 queries. No run had a wrong, stale or backward reply.

| cores | late | refusals that were not good | verdict |
| --- | --- | --- | --- |
| 2 | 4 | 62 | not valid |
| 2 | 14 | 140 | not valid |
| 4 | 0 | 1 | valid |

The examples from the first two runs came just after a server or a field process had started, or at an edit. We watched the cores in the second, and they were 80 to 98% busy at those times. The third had the same build, workload and seed.

## The cases of mended bugs

At the first try, six at a time on two busy cores, 204 of 214 held. Two of the others are known issues: the paused reader of a watch, and the loose refusals.
Seven held at a second, quieter try. At first, two of those had found their port taken, three had failed their controls, one had been refused, and one had been slow to return.

The last one kills all the servers of 50,000 sensors twelve times. It had 156 late replies beside the other cases, and one, by 1 ms, when it ran alone. That is now in the known issues.

## Files as people save them

We tried 253 variants of an inventory with `number:` columns, two patches of numbers, a historian's export and a feeder's lines. No number was misread.
`1,600` and `1.600` are refused where they could mean either. A station that is typed once as `yard.` becomes a second station, as any other name would.

## A fresh clone

- `make test` passed on two cores in 24 minutes. The simulation of faults took 18 of them, and its limit is 30.
- The README's commands ran. On two cores, the first try of its 200 ms query was refused in both of two starts. In the second, the next nine queries were answered. 2807d74 answered all ten, in one start.
- The package was built and unpacked, but its scripts and its unit were not run. Its program gave a valid `bench` of 10,000 sensors at 300 queries a second.
