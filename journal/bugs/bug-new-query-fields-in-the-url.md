# A query's fields were ignored in its URL

**Found by** the check of the clients, by reading. `POST /v1/query?sampled_after=now` was answered from older samples, though `/v1/watch` takes such fields there.

**Cause.** The handlers of `/v1/query` and `/v1/stream` never looked at the URL's parameters.

**Fix.** One that names a field of a query gets 400. Others are still ignored, so that a caller's own tag keeps working.

The first fix read the URL with `URL.Query`, which is exact about case and skips a pair that has a semicolon or a bad escape. A second reading found all three still ignored.

**Test.** Five rows of `TestMistakesNameTheirCause`.
