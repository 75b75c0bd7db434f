# The company's certificate shut out clients at a forwarded address

**Who found it.** The check of the clients.

**The cause.** A client that dials an IP address sends no name, so the server took its own address for the one that was dialled. Behind a NAT that is wrong, and a client with the site's `ca.pem` was shown the company's certificate.

**The fix.** A client that says it trusts the site, and sends no name, gets the site's certificate if that has any IP address.

**What it costs.** A current client that trusts both authorities, and dials an address that only the company's certificate has, must now be given the company's alone. Nothing tells curl or Prometheus at a forwarded address from those at the server's own, so they still need both authorities.

**The test.** `TestClientOfTheSiteIsShownItsCertificateThroughAForwardedAddress`.
