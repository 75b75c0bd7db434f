# A stream that had idled did not see its next lines' delay

**Who found it.** [An earlier entry](no-server-in-a-cold-start.md) admitted it, and the check of the journal listed it.

**Cause.** After a second with no line, a stream forgot the offset between the client's clock and the server's. A delay that all its next lines shared was then taken for that offset, so their replies could be late.
It forgot so that a client whose machine had slept would not be refused at once.

**Fix.** The offset is kept, less a thousandth of the idle time for drift. Only an apparent delay of over 500 ms is taken for a sleep. The test is `TestDelayIsSeenAfterAnIdleSpellUnlessTheClientHasSlept`.

**Cost.** If an idle client's clock stops for less than 500 ms, its queries lose that time for the next half second, as a busy client's already did.

**Left.** A real delay of over 500 ms after an idle spell is still unseen.
