# A meter's lag and its rounding add up

**Found by** the check of the polled connectors.

**How it showed.** An on-demand meter refreshed each second and gave whole numbers. While it rose near its `max_rate`, 21 replies of 300 left the value out.

**Cause.** `coverSteps` allowed for the greater of the period and the step.

**Fix.** It allows for their sum. `TestWideningOnDemandCoversARegistersStep` had the old figures, and has the new ones.

**Cost.** An on-demand whole number is up to one step wider on each side. Half a step would do for a meter that rounds, but nothing shows whether it truncates.
