# A device that restarted in mid-handshake was locked out

**Found by** reading the code. A device that keeps its port, and restarts before its handshake has ended, could not connect for 30 s or more.

**Cause.** An address has one handshake under way. The new hello went to the old one, which could not use it, until that timed out.

**Fix.** Each hello of one handshake has the same random bytes. A hello with other ones ends the unfinished handshake and begins another. A finished connection is still kept until its successor's handshake succeeds.

**Test.** `TestDeviceMayRestartInTheMiddleOfAHandshake` timed out before the fix.

**Cost.** A hello that the network has held up since before the restart can end the new handshake, which must then be tried again.
