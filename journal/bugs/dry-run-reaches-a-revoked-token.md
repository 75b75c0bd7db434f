# A dry run reached a token that was revoked while it waited

**Found by** reading the one exit that checks each reply's token.

**How it showed.** Only in a test. A dry run waits for other dry runs and for a majority, and `GET /v1/level` for every server. Their replies left with no second look at the token, and a dry run names sensors and their values.

**Cause.** The exit spared every request that goes to the leader, since a change may end its own token. These two go to the leader and change nothing.

**Fix.** Only a request that may change the registry is spared. We did not put the check at the leader, since the token can end on the way back too.

**Test.** `TestLeadersReplyThatChangesNothingIsCheckedAsItLeaves`.
