# Python gave a refusal for a request that was too large

**Found by** the check of the clients. A request of 7 MB gave `no_server`, where a `RequestError` is owed.

**Cause.** The server hung up before the request was all sent, which looked like its failure.

**Fix.** The client checks the size itself, as the Go client does.

**Test.** `test_a_request_that_is_too_large_is_a_mistake_whatever_the_server_does`.
