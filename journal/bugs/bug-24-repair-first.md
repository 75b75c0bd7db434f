# `refusals` blamed one station for what two had blocked

Found by the check of a shift's work. With two stations of 120 sensors down, it said "Repair station east first: it alone blocked 10", and did not list west.

A refusal stopped looking at its 100th sensor, and listed only the stations of those. The report took a list of one for "alone".

The refusal now goes on, and lists each further station that blocks, up to 100, with no sensors. `TestRefusalNamesEveryBlockedStationWhenItsSensorsDoNotFit` shows it.

Cost: a refusal with over 100 blockers looks at each further station until it finds one, and is longer by about 50 bytes for each.
Records from before keep their short lists.

Never counting a full list as "alone" was simpler, but would have lost the advice in its commonest case, one large station that is down.

**A slip in that fix.** A station with no listed sensor came back from the record with `null` for its list. The check of the API against its description met that on two cores.
`TestStationWithNoListedSensorComesBackWithAnEmptyList` shows it.
