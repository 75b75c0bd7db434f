# One slow server made the sound ones refuse

Found by the check of the core. With one server 240 ms from the other two, a sound server refused 3 to 10 of 96 queries of 200 ms. With that server dead it refused none.

Every frame waits for its gateway's round trip to a majority. The slow server kept its stations, since its beats kept coming and it answered their pings at once.

Each beat now carries the sender's quickest recent round trip to a majority. A server whose own is over twice another's, and 40 ms more, tells its links that
it is distant, and a field process ranks it last. It does not stop serving, as the report suggested: a station that could reach no other would be lost.
The quickest trip is used, and not the usual one, so that a busy server does not send the field back and forth.
`TestServerThatIsFarFromTheOthersGivesUpItsLinksUntilItIsNearAgain` shows it. A slowing takes 1 to 2 s to notice, and short queries may be refused meanwhile.
