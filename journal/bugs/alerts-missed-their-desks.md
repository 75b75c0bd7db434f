# Alerts missed their desks

**Found by** the check of users' reports, with Prometheus 2.42 and Alertmanager 0.25.

| how it showed | cause | fix |
| --- | --- | --- |
| While one critical alarm was on, no warning was sent to any desk. | Alertmanager's stock rule mutes warnings of the same name, cluster and service. All alarms have one name, and had neither label. | The alert gets `service="SITE/QUESTION"`, unless it has a service already. |
| An alarm's `team=dispatch` was sent as the targets' `team=platform`. | Prometheus renames a label that the target has too. | The manual's job has `honor_labels`. The rules work with and without it. |
| The alerts that an alarm is blind, or likely, had no desk. | Only alarms that had held had a series of labels. | `question_unknown_labels` has them for each group that cannot be told. |

A desk that is told of a blind alarm would also have been told "resolved" when every server was lost. That alert now goes on firing until a server is ready, unless Prometheus itself restarts.

A name for each severity would have broken users' routes. `cluster` is often one of Prometheus's external labels, which a rule's own would replace. A service for each group would make the stock route send a notice for each.

**Cost.** Alerts gain a label, so one that is firing when the rules are loaded is sent once more.

**What failed.** The first rules read two series of every group twice, which `TestAlertRulesDoLittleMoreThanReadAQuietGroup` refused. The series of labels now says itself whether the reachable sensors say yes.

**Left.** Alarms that are given one `service`, by their questions or by the targets, still mute each other. That is what the stock rule is for, and the manual says so.

**Tests.** `TestAWarningReachesItsOwnTeamWhileAnotherAlarmIsCritical` and `TestPrometheusScrapesWhatTheRulesAndTheDashboardNeed` use the real programs. packaging/testdata/alerts_test.yml has mixed servers.
