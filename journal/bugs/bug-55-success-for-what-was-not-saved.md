# Commands reported success for what they had not saved

**Found by** the check of upkeep.

**How it showed.** `backup` to a symbolic link replaced the link, and left its file old. `token add` onto a full disk exited 0, with the secret lost.

**Cause.** A rename replaces the name that it is given, and the printing of the secret was not checked.

**Fix.** Every durable write follows links to an ordinary file, and refuses anything else, such as a pipe. A secret that cannot be printed is an error that says what to do.

**Tests.** `TestFileIsWrittenThroughLinks`, and the end of `TestAnOperatorsDay`.
