# A dead device was called back

**Found by** the check of the core's record of replies.

**How it showed.** From 44 to 49 s after a device on the sensor link died, replies stopped counting it as unreachable, and said `too_slow`.

**Cause.** The hub worked out anew each time since when a device had owed a word. All that it owed was the signal of a band. When the band's lease ended, so did the debt, and the station reported a recovery.

**Fix.** An answer that had to be asked for again stays overdue until the device is heard. The hub goes on asking for any word meanwhile, at the same growing gaps, or a device that came back would stay unknown until its keep-alive.

**Cost.** A few more datagrams to a dead device, until its keep-alive has passed.

**Test.** `TestLostDeviceIsUnreachableUntilItIsHeard`, which also has it answered once it is back.
