# A second copy of a station

**Problem.** Someone runs a station a second time, for a moment. The copy takes the name, as a restart must. The first, if it is idle, sends only pings,
which were answered as ever. So it never learned that it was shut out.

| option | verdict |
| --- | --- |
| Refuse the name while its holder is heard | A restart after a loss of power would wait 4 s for nothing. |
| Servers remember the last holder, and tell it when the new one goes silent | Built first. Two brief copies in a row erase the memory, and so does a server's copying of the evidence. |
| **The answer to a ping counts the process's stations** | Chosen. A process that has more has each speak, and the displaced one is told. It needs no memory, and one bit while there is nothing to count. |

The displaced process says hello once a second, and is let in when the other has been silent for 4 s. That hello is the proof of two live copies,
so it is what the server logs and passes on to the holder. A plain restart logs nothing.

## Finding rules that no test held

We then switched off 52 rules of the station and the gateway, one at a time. The ported tests and the gateway's first ones missed 33.
One of those did nothing, and was deleted. Each of the others now has a test that fails without it.

## What a liar can still do

A frame can harm only its own station. But a process that claims a higher generation is believed, since that is how a restored cluster learns of its past.
The servers then gather all evidence afresh. Each such step at least doubles the generation, so one liar can cause only about twenty. Revoking its certificate ends it.
