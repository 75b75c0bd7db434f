# A count's repair list left out broken sensors

**Found by** the check of the clients. For `count(load > 500)` over meters whose limits end at 100, the console said "0 sensors in trouble" beside "Unreachable 2".

**Cause.** `explain` judged only sensors whose term had any width, and called the rest `tight_enough`. The repair list goes by that word.

**Fix.** A sensor that stands at its limits is judged too. It can be silent, bad or out of service, but not too slow, since the count does not need it.

**Test.** `TestExplanationNamesBrokenSensorsThatACountDoesNotNeed`. Cost: one more look at each such sensor, only with `explain`.
