# A forked Python worker could hang, or send its token to a revoked server

**Found by** the check of the clients.

**The hang.** About one worker in 30 never returned from its first query, if another thread had been shaking hands at the fork. OpenSSL's own locks stay held in the child.
Every call that the client makes into OpenSSL now passes a gate, which a fork shuts and waits to see empty. Its sockets wait for the network outside that, so a silent server cannot hold a fork up.
One plain lock would have been simpler, but would queue all threads' reads behind each handshake. Test: `test_a_fork_waits_for_openssl_and_not_for_the_network`.

**The revocation.** A child read `ca.pem` afresh, so an older file revived a server that its parent had refused, and a relative path was lost at a `chdir`.
A client now has one `Trust`, which outlasts forks, with an absolute path. The Go client's path is made absolute too. Test: `test_a_revoked_server_gets_no_more_tokens`.

**Left.** The gate covers only this package's own use of OpenSSL.

**A second lock.** With the gate, about one worker in 2,000 to 6,500 still hung in `wrap_socket`. gdb showed it under `ERR_clear_error`, waiting for a write lock on a thread's first use of OpenSSL.
That is where OpenSSL registers the thread for cleaning up, and the lock's other user is the cleaning itself. It runs after Python has let go of the thread, so neither the gate nor `join` covers it.
The client started a thread for each request. Its threads now never end and are reused, and one of them also reads `ca.pem`, which the caller's thread used to do.
A breakpoint on `CRYPTO_THREAD_set_local` showed that the caller's thread then leaves nothing to clean up, even when it closes the connections.
Test: `test_no_thread_that_has_used_openssl_ends`. None of 11,968 workers then hung, where 2 to 6 would have. Cost: a burst's threads stay, idle.
