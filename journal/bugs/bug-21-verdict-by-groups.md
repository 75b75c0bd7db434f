# Python read a grouped decision as "no", and the example called the wrong feeder safe

**Found by** the check of the clients.

**The verdict.** A decision by groups has no verdict of its own, which Python gave as `None`, so `if not reply.verdict` said "safe" with every feeder over its limit.
Such an answer is now of a subclass whose `verdict` raises `TypeError`. It is a class variable there and no field, so `repr`, `asdict` and `replace` still work.
"Yes if any group is" was rejected, since it makes `< 300` read as safe when one feeder is. Test: `test_a_decision_by_groups_has_no_single_verdict`.

**The example.** shed_load.py turned feeder `017` into 17, and compared a limit in kW with meters in MW. It now keeps the name as text, and fails for any other unit.
Test: `test_the_example_proves_nothing_about_another_feeder_or_unit`.
