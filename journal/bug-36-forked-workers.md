# A forked Python worker could hang, or send its token to a revoked server

**Found by** the check of the clients.

**The hang.** About one worker in 30 never returned from its first query, if another thread had been shaking hands at the fork. OpenSSL's own locks stay held in the child.
Every call that the client makes into OpenSSL now passes a gate, which a fork shuts and waits to see empty. Its sockets wait for the network outside that, so a silent server cannot hold a fork up.
One plain lock would have been simpler, but would queue all threads' reads behind each handshake. Test: `test_a_fork_waits_for_openssl_and_not_for_the_network`.

**The revocation.** A child read `ca.pem` afresh, so an older file revived a server that its parent had refused, and a relative path was lost at a `chdir`.
A client now has one `Trust`, which outlasts forks, with an absolute path. The Go client's path is made absolute too. Test: `test_a_revoked_server_gets_no_more_tokens`.

**Left.** The gate covers only this package's own use of OpenSSL.

**Not wholly fixed.** A later run of the case had 4 of 10,077 workers hang, each inside `wrap_socket` while holding the interpreter's lock. Our guess, not yet shown, is that a thread of the parent was ending at the fork.
OpenSSL cleans up after a thread under a lock of its own, outside the gate. Threads that never end would be the next thing to try.
