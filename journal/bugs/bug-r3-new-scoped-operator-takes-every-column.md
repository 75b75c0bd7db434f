# An operator with a scope could use up the site's columns

**Found by** reading the code. An operator whose scope was one sensor gave it 64 labels, and an administrator could then add none.

**Cause.** A scope limits rows, but a column belongs to the whole site.

**Fix.** Such an operator can take the site only up to 48 columns. Forbidding new columns would break what the manual allows. Operators with scopes still share those 48.

**Test.** `TestOperatorWithAScopeLeavesColumnsForTheSite`.
