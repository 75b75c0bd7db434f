# A server that joined replied from an inventory that the others had yet to take on

**Found by** the random faults, on seed 46, once a change to the planner had shifted their draws.

**How it showed.** A server was added while another was slow to build a new inventory. It replied from the new one, and 0.2 s later another server answered from the old.

**Cause.** A barrier does not pass while a server uses an inventory that no majority wants, unless it is the one by which the server joins. That one also counted as confirmed, so rounds could use it.

**Fix.** It lets the server join, and confirms nothing.

**Test.** `TestServerThatJoinsWithANewerInventoryConfirmsNothingUntilItIsAgreed`.

**Cost.** Such a server answers up to 0.4 s later.
