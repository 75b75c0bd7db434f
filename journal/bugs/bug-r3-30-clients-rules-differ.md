# The clients judged refusals by rules that had drifted apart

**Found by** the design review, and shown on real servers by the check of leads.

- `python-takes-a-shed-query-as-final`: Python took any late `overloaded` as final, even for a query that was never begun.
- `clients-keep-the-wider-groups`: both clients compared only the outer bounds of two refusals, and so could drop the one with narrow groups.

**Fix.** Python looks at `version`, as Go does. Both add up the widths of the groups, as servers do.

**Test.** `clients/situations.json` is one table of situations, to which both clients are held. Three of its outcomes for these two cases fail on 8a76d5be.
