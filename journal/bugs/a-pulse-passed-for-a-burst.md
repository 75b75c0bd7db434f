# A pulse passed for a burst

**Found by** the attempt to break [the fix of bursts](text-in-a-burst-blinded-a-meter.md).

**How it showed.** A meter that leaves out zeros sent `{"load":412}`, and 100 ms later `{"idle":true}`, every 3 s. Its load was answered as 412 between the pulses.

**Cause.** Those are also the bytes of a device that sends its load and then its mode, and the station guessed that.

**Our wrong verdict.** We first listed it as something that no program could tell, since bursts are common and such pulses are not. The second reader refuted that: the reply "unknown" is safe, and one stated fact brings the sound device back.

**Fix.** A site with credentials no longer guesses. A trial still does, as it does for every other fact, and that stays a known issue.

**Cost.** With credentials, a device that sends its fields in a burst is unknown until `partial_messages` is stated. The changelog has the step, and the station's log names the fact.

**Tests.** `TestSiteWithCredentialsTakesNoPulseForABurst`. `TestSlowDeviceThatSendsEachFieldApartIsRead` now runs on a trial as it was, and with credentials and the fact.
