# A sensor stayed unreachable after its station and a server had both restarted

**Found by** 20,000 new seeds of the field's simulation, in 3003980.

**How it showed.** A healthy sensor was still unreachable 10 s after all faults had ended.

**Cause.** [A silence outlasts its station's restart](bug-41-silent-sensors-not-counted.md), and the server that holds the station then asks until it hears otherwise. A copy of the evidence had the silence,
but not that it came from an earlier start. Once the station moved to the server with the copy, nobody asked, and the station knew of nothing to tell.

**Fix.** The copy carries that too, in peer format 6. `TestCopyKnowsThatASilenceIsInherited` shows it. It was not run on real processes.

**Rejected.** Taking every copied silence for an inherited one needs no new format, but would ask a station for ever about a sensor that it has already reported.
