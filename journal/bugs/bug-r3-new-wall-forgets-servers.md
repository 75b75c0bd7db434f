# A wall forgot the other servers

**Found by** the check of the operator's tools (`wall-forgets-the-other-servers`). A wall's server restarted and could not reach its peers. The wall stayed there, blind, beside two ready servers.

**Cause.** The page replaced its list with any status that named servers. One that has just started names its peers without their addresses.

**Fix.** The page keeps each address until it is given another, or until a ready server says that the member has left or that the cluster is another.

**Test.** "a server that restarts alone does not make the page forget the others", in the console's tests. The fix costs nothing.
