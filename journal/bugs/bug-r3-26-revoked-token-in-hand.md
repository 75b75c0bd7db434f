# A revoked token kept its waiting queries and its connections

**Who found it.** The check under stress.

A query that was waiting when its token was revoked was answered with a later reading, since the token was checked only on arrival.
It is now checked again before any reply that has waited over 50 ms (`TestQueryInHandGetsNoReplyOnceItsTokenIsRevoked`). That costs one hash.

A revoked secret's open streams locked out a new token of the same name, since connections were counted by name. They are now counted by secret (`TestConnectionsOfAnOldSecretDoNotCountAgainstTheNew`).
Ending a denied stream was rejected, because its holder could keep the connection in use with other requests.
