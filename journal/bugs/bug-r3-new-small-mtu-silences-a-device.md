# A device with a small MTU stayed silent after its station's outage

**Found by** a tester. After a station was killed and restarted, 5 of 40 devices with the C library and mbedTLS stayed unknown, though their handshakes succeeded.

**Cause.** The tester's devices set an MTU of about 300 bytes, and ignored failed writes. The protocol allows datagrams of 1,180 bytes. An urgent report grows while it has no answer. Once it passed the MTU, `mbedtls_ssl_write` refused it with -0x7100. Every retry bears that report, so the station heard nothing, and never sent the reset that would have ended the session.

**Evidence.** Half of the devices lifted the MTU after the handshake. None of those was lost in any run. Of the other half, these were lost, and each had failed writes:

| Fault | The release | Today's code |
|---|---|---|
| The tester's restarts, three runs | 11 of 60 | 10 of 60 |
| A station that is down for 50 s | 19 of 20 | 20 of 20 |

With an MTU of 1,232, all 20 devices came back from the long outage. Their longest datagram had 1,009 bytes. That 1,180 fit too is reckoned from DTLS's overhead.

**Fix.** No code changed, so there is no new test. The manual gave the greatest size, but did not say that a device must be able to send it. Now it does.

**Wrong guess.** It looked like a regression, since the tester's two runs of the release passed.

**Not tried.** A device could send empty news first on each new connection. A restarted station would then reset it. That would not help after an outage of the network alone, where the session lasts and the long report is still owed.
