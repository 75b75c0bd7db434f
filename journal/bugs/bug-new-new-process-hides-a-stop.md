# A field process that started after a lone server's clock had stood still hid the stop

**Found by** the reading of the code for [refusals over slowed links](bug-23-clocks-that-stand-still.md), and then shown on real processes with a stopped clock.

**How it showed.** A lone server had one field process, 400 ms away. Its clock stood still for 0.3 s, and then a near process started. 41 of 150 exact answers about the far one's meter,
8 s later and more, were of a sample that had been replaced before the query was sent. With a clock that ran on, none was.

**Cause.** A stop that is shorter than the round trip contradicts nothing. It is allowed for anew at each check, by what the witness's reading has gained on its upper bound.
The newcomer became the witness as soon as the older process had spoken once, whatever that showed. Its own bound dated from after the stop, so it showed none.

**Fix.** A newcomer becomes a witness only when an older one shows at most 10 ms. If they show more for a second and three messages, all relations to clocks are dropped, as when no process can tell.
The same run then gave 150 answers, none of them old.

**Test.** `TestProcessThatStartsAfterALoneServersClockStoodStillDoesNotHideThat`.

**Cost.** A process that starts while every older link has slowed is no witness for a second, or up to three pings if nobody asks. Then there is one round trip or two with no evidence.

**Not taken.** Preferring the witness that shows the least loss was the first idea for the refusals. It would have picked this newcomer on purpose.

**Left.** A stop of up to 10 ms can still be hidden so. With no allowance, an uneven link would keep every newcomer waiting.

## The same among servers

Server 2 was down, server 3 was 150 ms away, and the station 400 ms. Server 1's clock stood still for 0.12 s, and server 2 then started. On real processes 25 and 22 of 300 answers were of old samples,
and none with a clock that ran on. A new peer now waits in the same way, and the rule for one that no witness has covered for a second does the rest. Both runs then gave 300 true answers.
`TestServerThatStartsAfterAPeersClockStoodStillDoesNotHideThat` shows it.

**Cost.** If a server starts while every other link between servers is over 10 ms slower than in the last minutes, it answers no barrier by itself for a second. Each other server then relates all clocks anew.
