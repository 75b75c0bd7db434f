# Signing out left a second sign-in at the desk

**Found by** the check of the console.

**How it showed.** An administrator's tab moved to another server with its token. They signed in again in a second tab, closed that, and signed out of the first. The next person at the desk was the administrator.

**Cause.** A token that is carried over belongs to its tab, and hides the browser's. Signing out ended only the one in use.

**Fix.** It ends both, and tells the other tabs of that address to end theirs. A pasted token in another tab goes on working, as a wall's must.

**Left.** A separate sign-in at another server's address stays, since a page cannot reach that storage. It is a known issue.

**Tests.** "signing out of the carried sign-in ends both at that desk", and its twin for the later one.
