# Drawing 48,000 sensors

**Problem.** The console must show each sensor's interval, and stay responsive with 48,000 of them on about 1,200 pixels.

**Options.** One element for each sensor, and one hull for each column of pixels, were rejected on paper: the first is 48,000 nodes to lay out
every reply, and the second is a solid block. The canvas has one column for every 3 pixels, shaded by how many of its sensors' intervals
cover each height. A click zooms to 300 sensors.

**Measured.** In headless Chromium on a busy 32-core machine, each reply about 48,000 sensors held the page for 56 to 197 ms, parsing and sorting
included (18 tasks in two runs). So the sensor view asks every 2 s, and the other views do not ask for `explain`.

**Found by looking at screenshots.** A rule along the top of a refusal read as its upper bound, which it was not, so it went.
Unprobed intervals in the band's pale blue were too faint to see.
