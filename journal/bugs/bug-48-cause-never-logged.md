# The station did not log why a sensor was unknown

Found by the check of the devices. An OPC UA server came back from a restart with renumbered namespaces, and the log's last word stayed "connection refused".
A read that came too late for its `max_rate` made its sensor unknown with no line at all.

The station logged only when the set of failing sensors changed, and did so before the test of lateness. It now logs after that test, and once for each
kind of cause in an outage. Numbers are left out of the comparison, or every new port would be a new cause. `TestEachKindOfCauseIsLoggedOnce` shows it.
