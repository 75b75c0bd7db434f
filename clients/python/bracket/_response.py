"""A short cut for the usual response."""

import http.client
import re

_USUAL_HEAD = re.compile(rb"HTTP/1\.1 200 OK\r\n((?:[-\w]+: [^\r\n]*\r\n)+)\r\n")


class Response(http.client.HTTPResponse):
    """The library reads headers with its parser of e-mail, which takes a quarter of a query's time.

    This skips that if the whole head has come, gives a length, and leaves the connection open.
    Anything else, such as a proxy might send, is left to the library.
    """

    def begin(self) -> None:
        head = _USUAL_HEAD.match(self.fp.peek())
        if not head:
            return super().begin()
        headers = dict(line.split(b": ", 1) for line in head[1].lower().splitlines())
        length = headers.get(b"content-length", b"")
        if not length.isdigit() or b"transfer-encoding" in headers or b"connection" in headers:
            return super().begin()
        self.fp.read(head.end())
        self.status, self.length, self.chunked, self.will_close = 200, int(length), False, False
        return None
