# Single sign-on, and the company's certificate

**Problem.** Sixty operators had to be handed a secret each shift, and paste it into every tab. Every browser had to trust the site's own authority, which is unconstrained and never expires. The options below were weighed by reasoning, and only the chosen ones were built.

## Who redeems the code

| option | what it costs |
| --- | --- |
| Each request carries the provider's token | A signature for each query, and the provider's keys must be at hand. Its tokens last minutes, so an outage soon stops the control room. |
| The caller gets an ID token, and trades it for ours | The ID token is then a bearer's secret. Stopping its replay needs a replicated list of used ones. Every laptop needs the client's secret, and the console must be let to call another origin. |
| **The server redeems the code** | The servers must reach the provider, and three routes need no token, so they are limited for each address. |

No route takes an ID token, so none can be replayed. Nothing is kept between the steps, so a device's polls may go to any server. The nonce is PKCE's challenge, which the server works out again from the verifier.
A server that has not caught up refuses before it spends the code, since that works only once.

Two things in the libraries would have gone wrong. `oauth2` finds out how to send the secret by trying twice, which doubles every poll, so the style is fixed. Its device flow is a loop, so one poll goes through `clientcredentials` with another grant type.
`oidc-provider` keeps the groups out of the ID token, as the standard allows, so the server asks the userinfo endpoint too.

## Where a sign-in is kept

My first plan was the list of named tokens. That fails in three ways. A name there is unique, but a person has a console and a terminal. Each change carries the whole list. And a revocation adds six fingerprints for ever, which for 180 sign-outs a day is 390,000 a year.

So sign-ins have their own list, and a change carries only its step. Each sign-in sweeps out the expired ones, by the servers' middle clock. A person has at most ten, and signing out leaves nothing.
The price is that a sign-out is not passed from server to server as a revocation is. Its holder has just deleted the secret, so that matters little. An administrator's revocation and a lost role are rare, and use fingerprints.

## Rights

- **Several groups.** A token had one scope. Picking one of two desks would be arbitrary, and refusing would lock out whoever covers both. So a sign-in has a list of scopes.
- **A changed mapping.** Signing everyone out would empty the control room for a wider scope. Lowering rights in place would miss a change on its way to the leader, which checks only that the token lives. So exactly those with too much are revoked. A seeded test compares that with an oracle.
- **A restore.** Adding the missing mappings would give back a role that was taken away since. So only a cluster that has never had one takes them. Sign-ins are not in backups.

## Which certificate

Showing the company's to everyone breaks every script that has `ca.pem`, and an expired one locks out the administrator. Choosing by name alone works only if the company's has new names, and it usually has the machine's own.
So it is chosen by name, and a client that trusts the site's authority says so with an extra ALPN protocol. An earlier release at a shared name cannot be told from curl, and needs both authorities.
Appending the company's root to `ca.pem` would not do for Python, which then wants a revocation list from the company too.

## Time

Three servers with TLS and four sensors shared four cores of a busy machine. A mock provider answered at once. Three callers asked about 270 queries a second in all, in rounds of 6 s, alternately with and without about 13 sign-ins a second. Times are in ms, with the range over the rounds.

| lists | sign-in, median | sign-in, worst | query median, quiet | with sign-ins | query p99, quiet | with sign-ins |
| --- | --- | --- | --- | --- | --- | --- |
| nearly empty, two rounds each | 22 to 23 | 64 | 5.4 to 5.6 | 5.3 to 5.4 | 8.6 to 16.2 | 9.5 to 11.3 |
| 10,000 tokens and 10,000 sign-ins, three rounds each | 25 to 28 | 110 | 5.4 to 5.6 | 5.4 to 5.6 | 9.4 to 10.5 | 11.9 to 13.3 |

Every query was answered, and none took over 27 ms. With full lists, that rate of sign-ins added about 2 ms to the p99. A real shift brings sixty in all.
`BenchmarkSignInWithFullLists` gives 6 ms for the registry's part. A query's own check of its token is one look-up in a map, as before.

Only `oidc-provider` was tried, with a secret and without. A provider that demands PKCE in the device flow, or takes a secret only in a header, will not work.
