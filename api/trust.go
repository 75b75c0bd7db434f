package api

// SiteAuthorityPrefix begins the common name of every site's authority.
const SiteAuthorityPrefix = "Bracket site "

// SiteTrustProtocol is offered in TLS, after the real protocols, by a client that trusts a site's authority.
// A server never chooses it, but shows such a client the site's certificate in place of the company's.
const SiteTrustProtocol = "bracket-site"
