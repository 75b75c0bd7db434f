# One exception stopped a console until it was reloaded

**Found by** the check of the console, in two forms.

**How it showed.** On a divided site, over 100 sensors were silent for 8 s. Every wall then said that the alarms were not known, and missed a later one. At a site with 20,000 sensors and many labels, the status was read once, and went on saying that all servers were up.

**Causes.** Each of the page's loops ended at its first exception. One came from a refusal that had passed between servers, and had `"sensors": null` for a station whose sensors found no room. The other came from giving 140,000 suggestions to one call as its arguments.

**Fix.** Each loop runs its turn through `contain`, which takes down what was half shown and goes on. The suggestions stop at 10,000.
Unpacking gives the empty list back, as the record of replies already did. We first had a blocked station write its own JSON, so that the rule stood once. That made a large refusal twice as dear to write (188 µs against 99), just when a server has thousands of them.

**A test had hidden it.** The test of packing removed such stations before it compared. It no longer does.

**Tests.** `TestBlockedStationWithNoRoomForItsSensorsHasAnEmptyList`, and in the browser "a reply that cannot be shown stops nothing" and "a site with very many labels' values".
