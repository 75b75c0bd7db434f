# One Modbus master that leaked connections shut out all others

**Who found it.** The check of the reports and tools.

**The cause.** The library's server keeps idle connections for five minutes, and turns newcomers away at its limit. Its message was logged at a level that is never shown.

**The fix.** That server owns its listener, and cannot close one connection. So `bracket publish` now takes connections itself, and serves its two functions directly. At the limit it closes the idlest connection of the machine that has most, and logs that.
A read of no registers, or of too many, now gets exception 3, where the library hung up. The library stays as the tests' master.

**The tests.** `TestMasterThatLeaksConnectionsLosesOnlyItsIdleOnes` and `TestOnlyWholeReadsOfRegistersAreServed`.
