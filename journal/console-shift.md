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

Still open: servers do not know each other's HTTP addresses, so the page guesses them.
The chart of a standing question fetches whole records, with all their groups, to draw one. A filter by group in `/v1/replies` would let it reach further back.

## What a tester found

The all-clear outlived a paused server by up to 11 s, since the alarms waited for their own request to time out. They are now withdrawn with the connection, or at 4 s old.
A list of 2,000 questions with 40 groups each takes 9.4 MB, so on a slow link the page will often say that the alarms are not known.

Two finds are left. A question named `load` has its history crowded out by other queries, which needs a search by exact name.
And `/readyz` shows only that the responder claims the cluster. If the status gave each member's real HTTP address, nothing would need to be guessed.
