# The search in internal/server/httpapi covers holds, scrapes, outages and rebuilds. These are the rest.
rule_files: [../alerts.yml]
evaluation_interval: 10s
tests:
  - name: the targets have a label named group, and the feeder holds and is then lost
    interval: 10s
    input_series:
      - {series: 'bracket_question_answered{instance="one", question="over", group="production", exported_group="17"}', values: 1 1 0x7}
      - {series: 'bracket_question_transitions{instance="one", question="over", group="production", part="17"}', values: 1x9}
    alert_rule_test:
      - eval_time: 80s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, service: bracket/over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question show over` says more.", interval: unknown}
      - eval_time: 80s
        alertname: BracketQuestionCannotTell
        exp_alerts:
          - exp_labels: {severity: warning, question: over, group: "17"}
            exp_annotations: {summary: "Bracket cannot tell over 17. `bracket history --question over` says why."}
  - name: Prometheus was away for hours, in which 17 stayed unknown, 18 ended, and a question was removed after a rebuild
    interval: 1h
    input_series:
      - {series: 'bracket:alarm:remembered{question="over", part="17"}', values: 5}
      - {series: 'bracket:alarm:remembered{question="over", part="18"}', values: 5}
      - {series: 'bracket:alarm:remembered{question="old", part="17"}', values: 5}
      - {series: 'bracket_question_ended{instance="one", question="over", part="18"}', values: _ 1}
      - {series: 'bracket_question_removed{instance="one", question="old"}', values: _ 1}
    alert_rule_test:
      - eval_time: 70m
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, service: bracket/over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question show over` says more.", interval: unknown}
  - name: a target gets a new label, and its old no lingers while the feeder holds and is then lost
    interval: 10s
    input_series:
      - {series: 'bracket_question_yes{instance="one", question="over", group="17"}', values: 0 0}
      - {series: 'bracket_question_transitions{instance="one", question="over", part="17"}', values: 2 2}
      - {series: 'bracket_question_transitions{instance="one", hall="a", question="over", part="17"}', values: _ _ 5 stale}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BracketQuestionHolds", group="17"})', eval_time: 8m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a server that has not been upgraded holds
    interval: 10s
    input_series:
      - {series: 'bracket_question_holds{instance="one", question="over", group="17"}', values: 1x3}
    alert_rule_test:
      - eval_time: 20s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, service: bracket/over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question show over` says more.", interval: unknown}
  - name: feeders 17 and 18 each have a dead meter, the others of 17 say yes, and all of 19 does
    interval: 10s
    input_series:
      - {series: 'bracket_question_answered{instance="one", question="low", group="17"}', values: 0x6}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="17"}', values: 1x6}
      - {series: 'bracket_question_answered{instance="one", question="low", group="18"}', values: 1 1 0x4}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="18"}', values: 1 1 0x4}
      - {series: 'bracket_question_answered{instance="one", question="low", group="19"}', values: 1x6}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="19"}', values: 1x6}
    alert_rule_test:
      - eval_time: 60s
        alertname: BracketQuestionYesWhereReachable
        exp_alerts:
          - exp_labels: {severity: warning, question: low, group: "17"}
            exp_annotations: {summary: "The decision low 17 is yes for the sensors that can be reached. `bracket history --question low` names the others."}
  - name: the north holds and is then lost, while the south says no to a question of the same name
    interval: 1m
    input_series:
      - {series: 'up{job="bracket", instance="one", site="north"}', values: 1 1 0x20}
      - {series: 'bracket_ready{job="bracket", instance="one", site="north"}', values: 1 1 stale}
      - {series: 'bracket_leading{job="bracket", instance="one", site="north"}', values: 1 1 stale}
      - {series: 'bracket_sensors_out_of_range{job="bracket", instance="one", site="north"}', values: 1 1 stale}
      - {series: 'bracket_question_transitions{job="bracket", instance="one", site="north", question="over"}', values: 1 1 stale}
      - {series: 'up{job="bracket", instance="two", site="south"}', values: 1x22}
      - {series: 'bracket_ready{job="bracket", instance="two", site="south"}', values: 1x22}
      - {series: 'bracket_leading{job="bracket", instance="two", site="south"}', values: 1x22}
      - {series: 'bracket_sensors_out_of_range{job="bracket", instance="two", site="south"}', values: 0x22}
      - {series: 'bracket_question_transitions{job="bracket", instance="two", site="south", question="over"}', values: 8x22}
      - {series: 'bracket_question_yes{job="bracket", instance="two", site="south", question="over"}', values: 0x22}
    promql_expr_test:
      - expr: count by (site, alertname) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - {labels: '{site="north", alertname="BracketQuestionHolds"}', value: 1}
          - {labels: '{site="north", alertname="BracketSensorsOutOfRange"}', value: 1}
          - {labels: '{site="north", alertname="BracketNoServerReady"}', value: 1}
          - {labels: '{site="north", alertname="BracketNoLeader"}', value: 1}
          - {labels: '{site="north", alertname="BracketServerDown"}', value: 1}
  - name: two sites lack the label that tells them apart
    interval: 1m
    input_series:
      - {series: 'bracket_leading{instance="one"}', values: 1x8}
      - {series: 'bracket_leading{instance="two"}', values: 1x8}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BracketSitesAreMixed", alertstate="firing"})', eval_time: 7m, exp_samples: [{labels: '{}', value: 1}]}
  - name: a server loses its majority and restarts, and only then are the sensors' rows corrected
    interval: 10s
    input_series:
      - {series: 'bracket_ready{instance="one"}', values: 1 0 0 0 1 1}
      - {series: 'bracket_sensors_out_of_range{instance="one"}', values: 2 stale _ 0 2 0}
      - {series: 'bracket_sensors_broken_rate{instance="one"}', values: 1 stale _ 0 1 0}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname=~".*OutOfRange|.*BrokenRates"})', eval_time: 20s, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'count(ALERTS{alertname=~".*OutOfRange|.*BrokenRates"})', eval_time: 30s, exp_samples: [{labels: '{}', value: 2}]}
      - {expr: 'count(ALERTS{alertname=~".*OutOfRange|.*BrokenRates"})', eval_time: 50s, exp_samples: []}
  - name: an alert has its question's labels and its interval, and keeps the labels while no server is heard
    interval: 10s
    input_series:
      - {series: 'up{job="bracket", instance="one"}', values: 1x9 0x200}
      - {series: 'bracket_question_transitions{instance="one", group="production", question="hot", part="t\"1"}', values: 5x9 stale}
      - {series: 'bracket_question_alert_labels{instance="one", group="production", question="hot", part="t\"1", sensor="t\"1", severity="warning", desk="south"}', values: 1x2 stale}
      - {series: 'bracket_question_alert_labels{instance="one", group="production", question="hot", part="t\"1", sensor="t\"1", severity="warning", desk="{{ 1 }}"}', values: _x3 2x6 stale}
      - {series: 'bracket_question_transitions{instance="one", question="over", part="17"}', values: 5x9 stale}
      - {series: 'bracket_question_alarm_low{instance="one", question="over", part="17"}', values: 401.5x9 stale}
      - {series: 'bracket_question_alarm_high{instance="one", question="over", part="17"}', values: 410x9 stale}
    alert_rule_test:
      - eval_time: 10s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: warning, question: hot, service: bracket/hot, sensor: t"1, desk: south}
            exp_annotations: {summary: "The decision hot t\"1 holds. `bracket question show hot` says more.", interval: unknown}
          - exp_labels: {severity: critical, question: over, service: bracket/over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question show over` says more.", interval: 401.5 to 410}
      - eval_time: 30m
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: warning, question: hot, service: bracket/hot, sensor: t"1, desk: "{{ 1 }}"}
            exp_annotations: {summary: "The decision hot t\"1 holds. `bracket question show hot` says more.", interval: unknown}
          - exp_labels: {severity: critical, question: over, service: bracket/over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question show over` says more.", interval: unknown}
  - name: after a rebuild, a sensor that cannot pass ends its alert, and one that may does not
    interval: 1m
    input_series:
      - {series: 'bracket:alarm:remembered{question="hot", part="t1"}', values: 5}
      - {series: 'bracket:alarm:remembered{question="hot", part="t2"}', values: 5}
      - {series: 'bracket:alarm:labels{question="hot", part="t2", sensor="t2", severity="critical"}', values: 0}
      - {series: 'bracket_question_others_clear{instance="one", question="hot"}', values: _ 1x20}
      - {series: 'bracket_question_answered{instance="one", question="hot", sensor="t2"}', values: _ 0x20}
      - {series: 'bracket_question_answered{instance="one", question="hot"}', values: _ 1x20}
    alert_rule_test:
      - eval_time: 15m
        alertname: BracketQuestionCannotTell
        exp_alerts:
          - exp_labels: {severity: warning, question: hot}
            exp_annotations: {summary: "Bracket cannot tell hot . `bracket history --question hot` says why."}
      - eval_time: 15m
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: hot, service: bracket/hot, sensor: t2}
            exp_annotations: {summary: "The decision hot t2 holds. `bracket question show hot` says more.", interval: unknown}
  - name: an alarm loses its labels, while one server still gives the old ones and another has not been upgraded
    interval: 10s
    input_series:
      - {series: 'up{job="bracket", instance="one"}', values: 1x30 0x100}
      - {series: 'bracket_question_transitions{instance="one", question="over"}', values: 5x30 stale}
      - {series: 'bracket_question_alert_labels{instance="one", question="over", severity="info", desk="test"}', values: 4x5 stale}
      - {series: 'bracket_question_alert_labels{instance="one", question="over"}', values: _x6 9x24 stale}
      - {series: 'bracket_question_alert_labels{instance="behind", question="over", severity="info", desk="test"}', values: 4x30 stale}
      - {series: 'bracket_question_alert_labels{instance="old", question="over", severity="info", desk="test"}', values: 1x8 stale}
    promql_expr_test:
      - {expr: &holds 'count by (severity, desk, service) (ALERTS{alertname="BracketQuestionHolds"})', eval_time: 50s,
         exp_samples: [{labels: '{severity="info", desk="test", service="bracket/over"}', value: 1}]}
      - {expr: *holds, eval_time: 60s, exp_samples: &critical [{labels: '{severity="critical", service="bracket/over"}', value: 1}]}
      - {expr: *holds, eval_time: 6m, exp_samples: *critical}
      - {expr: *holds, eval_time: 20m, exp_samples: *critical}
  - name: no server has been upgraded, and an alarm keeps a service of its own until it loses its labels
    interval: 10s
    input_series:
      - {series: 'up{job="bracket", instance="old"}', values: 1x30 0x100}
      - {series: 'bracket_question_transitions{instance="old", question="over"}', values: 5x30 stale}
      - {series: 'bracket_question_alert_labels{instance="old", question="over", severity="info", service="grid"}', values: 1x5 stale}
    promql_expr_test:
      - {expr: *holds, eval_time: 50s, exp_samples: [{labels: '{severity="info", service="grid"}', value: 1}]}
      - {expr: *holds, eval_time: 4m, exp_samples: *critical}
      - {expr: *holds, eval_time: 20m, exp_samples: *critical}
  - name: a desk is told once that its feeder is blind, and likely over its limit, although one server gives no labels
    interval: 10s
    input_series:
      - {series: 'bracket_question_answered{instance="old", question="low", group="17"}', values: 0x6}
      - {series: 'bracket_question_reachable_yes{instance="old", question="low", group="17"}', values: 1x6}
      - {series: 'bracket_question_unknown_labels{instance="one", question="low", group="17", desk="south"}', values: 1x6}
      - {series: 'bracket_question_unknown_labels{instance="two", question="low", group="17", desk="south"}', values: 1x6}
      - {series: 'bracket_question_unknown_labels{instance="two", question="low", group="18", desk="south"}', values: 0x6}
      - {series: 'bracket_question_answered{instance="one", question="low", group="18"}', values: 1x6}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="18"}', values: 1x6}
    promql_expr_test:
      - expr: count by (alertname, severity, group, desk) (ALERTS{alertstate="firing", question="low"})
        eval_time: 60s
        exp_samples:
          - {labels: '{alertname="BracketQuestionCannotTell", severity="warning", group="17", desk="south"}', value: 1}
          - {labels: '{alertname="BracketQuestionYesWhereReachable", severity="warning", group="17", desk="south"}', value: 1}
  - name: a blind alarm stays so while every server is lost, and until one can tell
    interval: 10s
    input_series:
      - {series: 'up{job="bracket", instance="one", site="north"}', values: 1x6 0x59 1x6}
      - {series: 'bracket_ready{instance="one", site="north"}', values: 1x6 stale _x59 1x6}
      - {series: 'bracket_question_answered{instance="one", site="north", question="low", group="17"}', values: 0x6 stale _x59 0 0 1x4}
      - {series: 'bracket_question_unknown_labels{instance="one", site="north", question="low", group="17", desk="south"}', values: 0x6 stale _x59 0 0 stale}
    promql_expr_test:
      - {expr: &blind 'count by (alertstate, group, desk) (ALERTS{alertname="BracketQuestionCannotTell"})', eval_time: 70s,
         exp_samples: &firing [{labels: '{alertstate="firing", group="17", desk="south"}', value: 1}]}
      - {expr: *blind, eval_time: 10m, exp_samples: *firing}
      - {expr: *blind, eval_time: 680s, exp_samples: *firing}
      - {expr: *blind, eval_time: 690s, exp_samples: []}
  - name: the only server that knew of an end is lost, and one that never heard of it returns with the old hold
    interval: 10s
    input_series:
      - {series: 'bracket_question_transitions{instance="one", question="over", part="17"}', values: 5x5 6x5 stale}
      - {series: 'bracket_question_transitions{instance="two", question="over", part="17"}', values: _x36 5x12}
    promql_expr_test:
      - {expr: 'count(ALERTS{alertname="BracketQuestionHolds"})', eval_time: 40s, exp_samples: [{labels: '{}', value: 1}]}
      - {expr: 'count(ALERTS{alertname="BracketQuestionHolds"})', eval_time: 6m10s, exp_samples: []}
      - {expr: 'count(ALERTS{alertname="BracketQuestionHolds"})', eval_time: 8m, exp_samples: []}
