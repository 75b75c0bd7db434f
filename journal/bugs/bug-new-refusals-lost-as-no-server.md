# Clients gave `no_server` while a healthy server's refusal was on its way

**Found by** a reader who compared the manual with the running product, and by the check of the clients.

**Short deadlines.** At 20 ms, Python gave `no_server` for 7 queries of 40, and on a busy machine for most. It gives up 4 ms early, and the server's last refusal leaves 5 ms early, so a thread had 1 ms to read it.
A smaller margin could make Python late instead. It now adds what is missing from a lead of 5 ms to `spent_ms`. The same script then lost 1 of 120, on a busy machine.
Test: `test_a_short_deadline_has_its_refusal_due_well_before_the_client_gives_up`.

**A tunnel.** With no TLS, a tunnel takes a connection at once, so a new client told a round trip of zero. Every `bracket query` is a new client.
Such a query is now sent again near its deadline, if a health check has since shown a distance. That reply is used only if the first does not come.
With a round trip of 80 ms and a deadline of 400, or 120 and 500, each client had lost 10 slow replies of 10, and now loses none.
Tests: `TestAFirstQueryThroughATunnelIsAskedAgainOnceItsLengthIsKnown`, `test_a_first_query_through_a_tunnel_is_asked_again_once_its_length_is_known`.

**Cost.** Python's deadlines under 100 ms leave the server up to 4 ms less. A first query with no TLS that lasts until near its deadline can be in the record twice.

**Wrong turns.** Checking before the first query would cost every quick answer two round trips. In Python the second request at first still came too late, since the next health check took the one open connection.

**Left.** The check and the second request take three round trips through a new tunnel, and a deadline must hold those.
