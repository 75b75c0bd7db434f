# An OPC UA standby took over in the middle of a read

**Found by** reading the code, in the check of the later fixes, and then shown against an asyncua server.

**How it showed.** A server with `MaxNodesPerRead` of 1 gave an old value as a standby, and had taken over by the time that its state was read. The old value was believed.

**Cause.** The state was read only after the values. The station distrusted a server that had just taken over only if the read before had seen it standing by. The lead named a session's first read, but any read is affected if the server stood down since the last.

**Fix.** A read that needs several requests also asks for the state before the values. If a hidden limit splits a read that was meant to be whole, it is made again at once.

**Cost.** Such reads have two more nodes. A read that fits one request is as before.

**Test.** `TestStandbyThatTakesOverInTheMiddleOfAReadIsNotBelieved` read the standby's value in all four of its forms before the fix.
