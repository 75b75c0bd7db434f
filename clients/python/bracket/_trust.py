"""Which servers may be sent the token."""

import contextlib
import os
import ssl


class Trust:
    """Follows a site's ca.pem, which holds its revocation list as well as its authority."""

    def __init__(self, ca: str | None) -> None:
        self._ca = ca
        self._changed = 0
        self._context = self._read()

    def context(self) -> ssl.SSLContext:
        """Returns a new object once the file has changed. Do not use connections made with an older one."""
        with contextlib.suppress(OSError):  # the file may be in the middle of being replaced
            if self._ca and os.stat(self._ca).st_ctime_ns != self._changed:
                self._context = self._read()
        return self._context

    def _read(self) -> ssl.SSLContext:
        changed = os.stat(self._ca).st_ctime_ns if self._ca else 0
        context = ssl.create_default_context(cafile=self._ca)
        if self._ca and context.cert_store_stats()["crl"]:
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
        self._changed = changed
        return context
