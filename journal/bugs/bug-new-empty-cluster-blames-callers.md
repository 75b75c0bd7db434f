# A cluster that was waiting for its restore blamed its callers

**Found by** a later check of the operator's tools, as a lead.

**How it showed.** Between a start on empty folders and the restore, good queries got `unknown_quantity` and good tokens were called revoked. Clients take both as final, so watches end.

**Cause.** A ready server judged by its empty registry.

**Fix.** With no inventory every query gets 503. So does an unknown token, until the cluster has had an inventory or a token.

**Test.** `TestClusterThatAwaitsItsRestoreBlamesNoCaller`.
