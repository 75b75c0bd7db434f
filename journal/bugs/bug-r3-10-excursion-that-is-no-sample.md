# A fed value outside the limits was ignored unless it became a sample

The check of the leads found it. A meter with a limit of 100 read 150 while its station restarted. Its program wrote that with its true age, and replies to `> 120` said no.

## Cause

Only samples were compared with the limits. A value is no sample if it is too early, too old or in doubt, and an answer on demand can be too early or too old.

## Fix

Each value that may be the newest, and is passed over, goes to `Host.Outside`. The station tells it in the sensor's health, which can only widen the limits. The next sample inside them is pushed, and ends the excursion.
Making it a sample would have been simpler, but an older 150 could then narrow a newer 200 that another process had shown.

## Tests and cost

`TestValueThatIsNoSampleStillStretchesTheLimits` and `TestValueOutsideThatIsNoSampleIsToldOnce`. It costs one frame for each such value that reaches further.
