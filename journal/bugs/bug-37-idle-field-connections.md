# Idle connections kept field processes out

Found by the check of the guards. With 300 silent connections a second to the field port, and no certificate, a station that started was not heard for 30 s.

The port stopped accepting while 1,024 connections were greeting, and each could take 30 s. Now a full lobby closes the connection that has kept its reader
waiting longest, and first those that have never spoken. It leaves each a second, since closing the oldest at once would let thousands of real processes
that start together undo each other's handshakes. So about 1,000 silent connections a second are shrugged off, and more than that still delay a start.
`TestSilentConnectionsDoNotKeepAFieldProcessOut` shows it.
