# A point missed its accented group

**Found by** the check of reports and files.

**How it showed.** A file of points named `Süd` with a separate accent, and was told that there is no such group.

**Cause.** The publisher compared bytes, where queries compare composed text.

**Fix.** It also looks a group up by its composed spelling. An exact match still comes first.

**Test.** `TestGroupIsFoundHoweverItsAccentIsStored`.
