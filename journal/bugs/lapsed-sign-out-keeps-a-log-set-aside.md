# A sign-out that had lapsed kept a log set aside

**Found by** reading the fix of sign-outs.

**How it showed.** Only in a test. A log that was set aside is deleted once the site is known to have all its changes. If it held a sign-out, then after 12 hours the site had dropped that revocation, and seemed to lack a change for good.

**Fix.** A revocation whose token has expired is not missed. The sign-out's audit entry is still demanded, so a fast clock cannot hide a lost one.

**Test.** `TestSignOutThatHasLapsedIsNotMissed`.

**Two other leads were no bugs.** A restore that is then refused can cause one election, if its backup's epoch is ahead. Queries need no leader, so we left it. A PUT of all that `GET /v1/questions/NAME` gives is refused for `edition`, as it always was for `parts`.
