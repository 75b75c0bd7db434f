# Sound sites went dark over names, balancers and descriptors

Five faults that users of other products have reported were tried on Bracket, and each stopped a site whose servers and meters were all well.
None gave a wrong answer. The simulation could find none of them, since it has no resolver, no balancer and no limit of files.

## The first name server is down

A resolver asks its second name server after 5 s. Stations and the Go client allowed a dial 2 s, lookup included, and each new try began the lookup again.
A restarted station had no link after a minute, and `bracket status` failed.

| option | result |
| --- | --- |
| Give lookups a longer time of their own. | Not enough. Every new connection would still take 5 s, so a single `bracket query` would be refused at any usual deadline. The callers also have timeouts around their dials, in six places. |
| Keep the last answer for as long as lookups fail. | Sound under TLS, which shows an old address to be wrong. A Modbus meter has no certificate, and its old address may be another meter's by now. |
| Ask every name server when the first is slow. | Kept. |
| Let a lookup outlive its caller, and keep its answer for twice as long as it took. | Kept. It covers a machine that lists only a local stub, which is itself the one that waits. A quick answer is hardly kept at all, so a name that moves is followed as before. |

`socket.Dialer` has both rules, and stations, peers, devices, the Go client and a server's own listening addresses all use it. It does not read the resolver's
configuration: it runs three more lookups, and refuses each of them all name servers but one. They begin after 30 ms, or after 500 ms on a station, whose bytes may be billed.
They can only find a name. That a name does not exist is still for the machine's resolver to say, since a second name server is often a public one that knows nothing of the site.

Python's library cannot choose a name server. Its client had no timeout on lookups, but began one for each query, and took their time for a round trip. It now shares one lookup,
and under TLS uses the last answer meanwhile. Its queries are still refused until the first lookup has ended. Waiting for that in the constructor would mend a script that asks once,
but would hold that script for 20 s or more when every name server is down.

With the first of two name servers off, one restart of a whole site had its servers ready in 1.6 s and a named meter answered in 2.8 s. `bracket query` took 0.10 s.
Python had its first answer after 5.0 s, and then none of 334 queries was refused, although its connections were closed every 40.

## A machine's own name is loopback

Debian writes its own name into the hosts file as 127.0.1.1. A server listened for its peers at its own entry in `--peers`, and so where none could come.
Adding `--peer-listen` to the packaged flags would have left everyone else's as they were. Listening on all addresses whenever a name is given would have opened ports that a site
had put on a private network. So a server widens only a name that turns out to mean loopback, and only with credentials. That goes for all three of its ports. `localhost` and addresses mean what they say.

## One address for all the servers

A station dialled again only if a link was silent. A server that is cut off from its peers still answers pings, so a station that had reached it through a balancer stayed for good.
It now dials afresh after 3 s in which no server serves it, and doubles that wait up to 30 s. A name's addresses are then tried in any order.
A station that may reach three different servers does not do this: one of them is in any majority of up to five, and thousands of handshakes would only slow a cluster that is recovering.

**What failed.** The first draft forgot its back-off whenever it might reach three servers, which links that have just been closed always might. With three addresses that led
to one server, it dialled 38 times in two minutes, where 6 were meant.

## Stopping behind a balancer

The port closed at SIGTERM, before any balancer could see `/readyz` fail. A server now answers for 5 s more. Bracket's own clients are still sent away at once.
Guessing from recent calls to `/readyz` whether there is a balancer was considered. It would make the time to stop depend on who last called, and it fails where the check is made by something else.
The wait is skipped only where it cannot help: on Ctrl-C, under `bracket up`, on a lone server, and on one that is not ready.

## A station runs out of files

With 300 meters and 256 descriptors, a meter took the one that a closed uplink had freed. The station read 248 meters before its server restarted, and none afterwards.
A read also opens a lock and a record of the replies that are owed, and goes on without them if it cannot, so running out weakened that guard too.

Holding a spare descriptor for each uplink would have been a race at each redial, and no help to the files. Instead devices draw on a budget. It keeps 32 back for the rest of the process,
counts one for each connection and two for each read that is under way, and always leaves room for eight reads. The station now reads 208 meters before and after, and each of the others says why it is unknown.
Closing idle connections in turn would read all 300, but it would connect for nearly every read, and an RTU takes each new connection as news of another master.
