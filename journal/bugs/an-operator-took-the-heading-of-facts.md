# An operator could take the heading of facts

**Found by** a reading of the rules for headings, and shown by a test at both levels.

**How it showed.** An operator gave one sensor a label under `label:assume`. From then on the plain heading [meant that label](../operating/stating-facts.md). An administrator's new fact was refused by name, but a blank cell that was meant to withdraw a false fact changed nothing, and the fact stayed in force.

**Fix.** Only an administrator may give a site that label. Once the site has it, operators edit it like any other.

**Test.** `TestOperatorCannotTakeTheHeadingOfFacts`.
