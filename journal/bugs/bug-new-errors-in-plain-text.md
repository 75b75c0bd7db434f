# Some errors were not JSON

**Found by** a reader who compared the manual with the running product. `GET /debug/pprof/nope` gave 404 in plain text, and `GET /` with a range past the end gave 416. The manual's promise was at first narrowed to `/v1`.

**Cause.** Go's own handlers wrote those responses. They also wrote redirects as HTML, as for `/v1//status`, and 206, 304 and 412 for the console's files.

**Fix.** The console ignores ranges and conditions. Any other status from 300 up that a library writes is given the JSON form. The promise is back.

**Test.** `TestEveryStatusButSuccessComesAsJSON`.

**Left.** What is not valid HTTP, or has over 64 KiB of headers, is refused in plain text by Go's server, which has no hook for that.
