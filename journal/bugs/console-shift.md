# Moving a wall to another server

A wall showed nothing for as long as its server was dead, and the links that it offered included other dead servers.

| option | why it was or was not taken |
| --- | --- |
| Stay on the page, and call another server's API. | Every route would have to accept other origins. Refusing them is what protects a server without tokens from any page that its operator opens. |
| Go to a guessed address. | If nothing is there, the wall ends on the browser's error page, where no script runs to bring it back. |
| Load an image from the other server first. | That shows that it lives, but not that it is ready, or of this site. |
| Read the other's `/readyz`, and then go there. | Taken. The reply is readable only if the request names that server's cluster. |

The other server's page has storage of its own, so it would ask an empty room for a token. An address can be kept in the browser's history,
and a tab's name can be read by a later page. So the token is split with a random pad, one half goes each way, and the new page clears both.
Chromium keeps a tab's name between hosts, which the test shows with three addresses. Other browsers were not tried, and are expected to clear it.
They do not move between hosts with a token, since a wall that waits for its server is better than one stuck at a dialog.

Still open: the chart of a standing question fetches whole records, with all their groups, to draw one. A filter by group in `/v1/replies` would let it reach further back.

## What a tester found

The all-clear outlived a paused server by up to 11 s, since the alarms waited for their own request to time out. They are now withdrawn with the connection, or at 4 s old.
A list of 2,000 questions with 40 groups each takes 9.4 MB, so on a slow link the page will often say that the alarms are not known.

A question named `load` had its history crowded out by other queries, since `question=` also matches their text. The page now searches with `standing=`, which matches only the name.

## The token went to a guessed address

Servers did not know each other's HTTP addresses, so the page tried its own port on each peer's host. We had thought that `/readyz` made the guess safe, but it shows only that the responder claims the cluster.
In Chromium, with the servers on three different ports, the wall went to a program of the test's own that had the guessed port and a trusted certificate.

Now each server tells its HTTP address in its greeting to its peers, the status gives it as `http`, and the page uses nothing else. The test's program gets no request at all.
A signed `/readyz` would not have been enough, since a hostile program could pass the challenge on to a real server.

A server tells no address that might be someone else's. One that listens on loopback while its peer address is elsewhere would name the browser's own machine.
One that listens on every address takes its peer address's host, unless `--peer-listen` suggests that this belongs to a router. A wall does not move to a server that tells none.
