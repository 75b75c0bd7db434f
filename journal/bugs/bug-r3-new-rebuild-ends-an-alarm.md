# A rebuild ended an alarm

**Found by** the last check of the operator's tools, with a real Prometheus.

**How it showed.** An alarm was on, and its meter was dead. Every disk was lost, and the site was restored by the manual. `BracketQuestionHolds` ended before the restore, and never came back.

**Cause.** A new cluster is ready before it has an inventory or any question. The rules took a ready server that lacks a question as proof that someone had removed it.

**Fix.** A server with no inventory proves nothing. A restore brings the inventory and the questions back in one change.
A site that is rebuilt with `--inventory`, against the manual's steps, still ends its alarms.

**Test.** "Every disk is lost" in packaging/testdata/alerts_test.yml. The tester's case then held three times in three.
