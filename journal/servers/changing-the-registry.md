# Changing the inventory and the tokens

Three things can lose an operator's change without a word. Each has its own guard.

- **Two changes at once.** The leader makes them one at a time, each from the state that the last one left. An entry
  also names the revision that it was made from, and is ignored at any other. That covers a proposal which timed out and
  commits later.
- **Two whole files.** Queueing them would be orderly, but the second would undo the first. The second is refused
  instead. Edits that do not overlap in time have [a guard of their own](../operating/safe-defaults.md).
- **An export that is older than a mark.** The first rule let a file with an `out_of_service` column set the marks. Then
  export, someone else's `sensor out`, and apply put a broken sensor back in service. Now a file never clears a mark.

A change is confirmed by asking every server to apply that revision, not just to store it. A new token therefore works
on whichever server gets the next request. With a server away, waiting for it would make revoking a token hang just when
it may be urgent, and reporting failure would be false, as the change is in force. The reply names the missing servers,
and the command exits with status 3.
