# The console kept a catalog, and blamed a sound sensor

**Found by** a reading of the console. Both were then shown in Chromium.

**The catalog.** After a revocation, the page still held the labels' values of Browse and of the form's suggestions. The dialog hid them, but they were there for the next person to find. The catalog now goes with the token, and is fetched again with the next.

**The margin.** If the servers have forgotten whether an alarm was on, a part that lies inside its margin is unknown, although its reply says no. The table put that down to silence, or to another group's dead station.
It now says that the part is inside its limit, but not by its margin. A part for one sensor carries no verdict. So if others pass the limit, the table lists the possible causes, and names silence only if some sensor is unreachable.

**Tests.** "the catalog goes with the token, and comes back with the next" and "what lies inside its margin is not called silent", in `console.test.js`.
