# Certificates that never expire

**Problem.** A wall clock that steps by an hour must change nothing, but X.509 checks validity against the wall
clock. A certificate valid from the moment of issue is refused by any machine whose clock is behind, and a station
without a battery clock boots in 1970.

**Options.** Only the last was built; the others were rejected on paper.

| option | why not |
| --- | --- |
| Backdate by a day, expire in a year | Survives an hour's step, but not a boot at 1970, and every link of the site fails on one day unless someone renews. |
| Override the TLS library's clock | Mends our own links, but not curl, browsers or the Python client. |
| Valid from 1969 to 9999, ended by a signed revocation list | Chosen. |

A test completes handshakes with the clock an hour back, an hour ahead, at 1970 and a century ahead.

**Price.** A stolen key works until it is revoked, and clients do not read the list.

**Stations in the certificate.** The list of stations could have lived in the cluster's log, keyed by the certificate's
name. It is in the certificate so that any server can check a frame with no replicated state, even while it has no
leader. Go's TLS accepts a certificate message of 256 KiB. In the test 10,000 names of 13 characters complete a handshake,
and 20,000 are refused at issue.

## Revocation for clients

At first clients read only the authority, so a stolen server key could collect tokens until the whole site was replaced.

| option | why not, or why |
| --- | --- |
| A second file and a flag for it | Whoever forgets the flag leaks as before. |
| Ask the other servers for the list before sending the token | A new client would wait for servers that may be down, within a 20 ms deadline. |
| Short-lived server certificates | They need the wall clock, and an authority that is online. |
| Put the list in `ca.pem` | Chosen. Every client already has that file, and Go and OpenSSL accept it with the list added. |

A client is protected once it has its copy, as a server or a station is. Nothing was measured; a test of each client shows that a revoked server gets no token.
