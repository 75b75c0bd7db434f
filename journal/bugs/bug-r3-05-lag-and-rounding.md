# A meter's lag and its rounding add up

**Found by** the check of the polled connectors.

**How it showed.** An on-demand meter refreshed each second and gave whole numbers. While it rose near its `max_rate`, 21 replies of 300 left the value out.

**Cause.** `coverSteps` allowed for the greater of the period and the step.

**Fix.** It allows for their sum. `TestWideningOnDemandCoversARegistersStep` had the old figures, and has the new ones.

**Cost.** An on-demand whole number is up to one step wider on each side. Half a step would do for a meter that rounds, but nothing shows whether it truncates.

## The allowance made samples older

A tester of the fixes found that a steady whole number was always refused under `sampled_after`, with a deadline of 1.5 periods. The time to cover a step had been added to the read's age.

A report now says how much of its early date is only a `Margin`, and a server leaves that out of the age. The date itself stays early, since an older server would skip a field that widens.
Such a server still waits longer, and so does one that has the read only from a copy of another's evidence.

`TestMarginWidensAReadWithoutAgeingIt` shows it.
