"""Which servers may be sent the token."""

import contextlib
import os
import ssl
from pathlib import Path

from ._tls import new_context

LIST_BEGINS = b"-----BEGIN X509 CRL"


class Trust:
    """Follows a site's ca.pem, which holds its revocation list as well as its authority."""

    def __init__(self, ca: str | None) -> None:
        self._ca = os.path.abspath(ca) if ca else None  # a daemon changes its folder
        self._changed = 0
        self._text = b""
        if self._ca:
            self._read(self._ca)
        else:
            self._context = new_context(None)

    def context(self) -> ssl.SSLContext:
        """Returns a new object once the file has changed. Do not use connections made with an older one."""
        with contextlib.suppress(OSError):  # the file may be in the middle of being replaced
            if self._ca and os.stat(self._ca).st_ctime_ns != self._changed:
                self._read(self._ca)
        return self._context

    def _read(self, ca: str) -> None:
        changed, text = os.stat(ca).st_ctime_ns, Path(ca).read_bytes()
        if not self._revokes_less(text):
            context = new_context(ca)
            if context.cert_store_stats()["crl"]:
                context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
            self._context, self._text = context, text
        self._changed = changed

    def _revokes_less(self, text: bytes) -> bool:
        """An authority's list only grows, so a shorter one is old or half copied."""
        authority, has_list, _ = self._text.partition(LIST_BEGINS)
        return bool(has_list) and text.startswith(authority) and len(text) < len(self._text)
