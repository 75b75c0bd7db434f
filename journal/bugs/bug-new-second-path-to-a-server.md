# With two paths to one server, orders went down the silent one

Found by the check of the core. A station was given two addresses of one server. When the path that had connected last went silent, the station moved to the
other, but every probe was lost, and queries were refused for as long as was tried.

A server sent a process's orders down its newest connection, taking any older one for a dead one that it had replaced. It now takes a new connection only at its
first message, and otherwise the one on which the process made its latest move. If that closes, it falls back on the one before.
`TestOrdersTakeTheLinkInUseWhenAProcessHasTwoToOneServer` shows it. It costs nothing.
