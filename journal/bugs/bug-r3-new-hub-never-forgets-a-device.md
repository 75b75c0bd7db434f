# A station never forgot a linked device

**Found by** reading the code. Each device that any inventory had named stayed in memory until the process ended.

**Cause.** It was kept on purpose, since its path is the only way to wake it when its points return.

**Fix.** A device with no points says hello at least once in its keep-alive time. One that has been silent for twice that is forgotten.

**Test.** `TestUnlistedDeviceIsForgottenOnceItFallsSilent` was seen to fail first.
