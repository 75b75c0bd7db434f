"""The company's proxy. Only TLS goes through it, so it never sees a token."""

import base64
import contextlib
import ipaddress
import urllib.request
from dataclasses import dataclass, field
from urllib.parse import unquote, urlsplit


@dataclass(frozen=True)
class Tunnel:
    host: str
    port: int
    headers: dict[str, str] = field(repr=False)


def tunnel_to(host: str, port: int) -> Tunnel | None:
    """Follows HTTPS_PROXY and NO_PROXY, as the Go client does."""
    proxies = urllib.request.getproxies_environment()
    if "https" not in proxies or _is_exempt(host, port, proxies):
        return None
    url = urlsplit(proxies["https"] if "://" in proxies["https"] else "http://" + proxies["https"])
    if url.scheme != "http" or not url.hostname:
        raise ValueError(f"HTTPS_PROXY must begin with http://; to call {host} directly, add it to NO_PROXY")
    headers = {}
    if url.username is not None:
        login = f"{unquote(url.username)}:{unquote(url.password or '')}"
        headers["Proxy-Authorization"] = "Basic " + base64.b64encode(login.encode()).decode()
    return Tunnel(url.hostname, url.port or 80, headers)


def _is_exempt(host: str, port: int, proxies: dict[str, str]) -> bool:
    entries = [entry.strip() for entry in proxies.get("no", "").split(",")]
    for entry in entries:
        with contextlib.suppress(ValueError):  # urllib knows only names
            if ipaddress.ip_address(host) in ipaddress.ip_network(entry, strict=False):
                return True
    names = {"no": ",".join(entry.removeprefix("*.") for entry in entries)}
    return "*" in entries or bool(urllib.request.proxy_bypass_environment(f"{host}:{port}", names))  # type: ignore[attr-defined]
