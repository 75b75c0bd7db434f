# Feeder 17 holds, and from 20 s on says nothing. Feeder 18 says no throughout.
rule_files: [../alerts.yml]
evaluation_interval: 10s
tests:
  - name: a group vanishes, and later the question is removed
    interval: 10s
    input_series:
      - {series: 'up{instance="one"}', values: 1x12}
      - {series: 'bracket_ready{instance="one"}', values: 1x12}
      - {series: 'bracket_question_answered{instance="one", question="over", group="17"}', values: 1 1 stale}
      - {series: 'bracket_question_yes{instance="one", question="over", group="17"}', values: 1 1 stale}
      - {series: 'bracket_question_holds{instance="one", question="over", group="17"}', values: 1 1 stale}
      - {series: 'bracket_question_answered{instance="one", question="over", group="18"}', values: 1x9 stale}
      - {series: 'bracket_question_yes{instance="one", question="over", group="18"}', values: 0x9 stale}
      - {series: 'bracket_question_holds{instance="one", question="over", group="18"}', values: 0x9 stale}
    alert_rule_test:
      - eval_time: 80s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question list` shows its interval."}
      - eval_time: 80s
        alertname: BracketQuestionCannotTell
        exp_alerts:
          - exp_labels: {severity: warning, question: over, group: "17"}
            exp_annotations: {summary: "Bracket cannot tell over 17. `bracket history --question over` says why."}
      - {eval_time: 120s, alertname: BracketQuestionHolds, exp_alerts: []}
  - name: the targets have a label named group, and later the feeder says no
    interval: 10s
    input_series:
      - {series: 'up{instance="one", group="production"}', values: 1x12}
      - {series: 'bracket_ready{instance="one", group="production"}', values: 1x12}
      - {series: 'bracket_question_answered{instance="one", question="over", group="production", exported_group="17"}', values: 1 1 0x7 1x2}
      - {series: 'bracket_question_yes{instance="one", question="over", group="production", exported_group="17"}', values: 1 1 NaN NaN NaN NaN NaN NaN NaN NaN 0x2}
      - {series: 'bracket_question_holds{instance="one", question="over", group="production", exported_group="17"}', values: 1 1 NaN NaN NaN NaN NaN NaN NaN NaN 0x2}
      - {series: 'bracket_question_answered{instance="one", question="over", group="production", exported_group="18"}', values: 1x12}
      - {series: 'bracket_question_yes{instance="one", question="over", group="production", exported_group="18"}', values: 0x12}
      - {series: 'bracket_question_holds{instance="one", question="over", group="production", exported_group="18"}', values: 0x12}
    alert_rule_test:
      - eval_time: 80s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question list` shows its interval."}
      - eval_time: 80s
        alertname: BracketQuestionCannotTell
        exp_alerts:
          - exp_labels: {severity: warning, question: over, group: "17"}
            exp_annotations: {summary: "Bracket cannot tell over 17. `bracket history --question over` says why."}
      - {eval_time: 120s, alertname: BracketQuestionHolds, exp_alerts: []}
  - name: Prometheus was away while the meter was dead, and later the feeder says no and is lost again
    interval: 10m
    input_series:
      - {series: 'bracket:question:held{question="over", group="17"}', values: 1}
      - {series: 'bracket_ready{instance="one"}', values: 1x4}
      - {series: 'bracket_question_answered{instance="one", question="over", group="17"}', values: 0 0 1 0 0}
      - {series: 'bracket_question_yes{instance="one", question="over", group="17"}', values: NaN NaN 0 NaN NaN}
    alert_rule_test:
      - eval_time: 11m
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question list` shows its interval."}
      - {eval_time: 21m, alertname: BracketQuestionHolds, exp_alerts: []}
      - {eval_time: 31m, alertname: BracketQuestionHolds, exp_alerts: []}
  - name: feeder 17 holds only between two scrapes, and feeder 18 is seen to hold and to stop
    interval: 1m
    input_series:
      - {series: 'bracket_ready{instance="one"}', values: 1x7}
      - {series: 'bracket_question_answered{instance="one", question="over", group="17"}', values: 1x7}
      - {series: 'bracket_question_answered{instance="one", question="over", group="18"}', values: 1x7}
      - {series: 'bracket_question_yes{instance="one", question="over", group="17"}', values: 0x7}
      - {series: 'bracket_question_holds{instance="one", question="over", group="17"}', values: 0x7}
      - {series: 'bracket_question_held_age_seconds{instance="one", question="over", group="17"}', values: _ _ 30+60x5}
      - {series: 'bracket_question_yes{instance="one", question="over", group="18"}', values: 0 1 0x5}
      - {series: 'bracket_question_holds{instance="one", question="over", group="18"}', values: 0 1 0x5}
      - {series: 'bracket_question_held_age_seconds{instance="one", question="over", group="18"}', values: _ 0 30+60x5}
    alert_rule_test:
      - eval_time: 150s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: over, group: "17"}
            exp_annotations: {summary: "The decision over 17 holds. `bracket question list` shows its interval."}
      - {eval_time: 6m, alertname: BracketQuestionHolds, exp_alerts: []}
  - name: feeders 17 and 18 each have a dead meter, the others of 17 say yes, and all of 19 does
    interval: 10s
    input_series:
      - {series: 'bracket_ready{instance="one"}', values: 1x6}
      - {series: 'bracket_question_answered{instance="one", question="low", group="17"}', values: 0x6}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="17"}', values: 1x6}
      - {series: 'bracket_question_answered{instance="one", question="low", group="18"}', values: 1 1 0x4}
      - {series: 'bracket_question_holds{instance="one", question="low", group="18"}', values: 1 1 NaN NaN NaN NaN NaN}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="18"}', values: 1 1 0x4}
      - {series: 'bracket_question_answered{instance="one", question="low", group="19"}', values: 1x6}
      - {series: 'bracket_question_reachable_yes{instance="one", question="low", group="19"}', values: 1x6}
    alert_rule_test:
      - eval_time: 60s
        alertname: BracketQuestionYesWhereReachable
        exp_alerts:
          - exp_labels: {severity: warning, question: low, group: "17"}
            exp_annotations: {summary: "The decision low 17 is yes for the sensors that can be reached. `bracket history --question low` names the others."}
      - eval_time: 60s
        alertname: BracketQuestionHolds
        exp_alerts:
          - exp_labels: {severity: critical, question: low, group: "18"}
            exp_annotations: {summary: "The decision low 18 holds. `bracket question list` shows its interval."}
  - name: a target gets a new label, and its old no lingers while the feeder holds and is then lost
    interval: 10s
    input_series:
      - {series: 'bracket_ready{instance="one"}', values: 1 1}
      - {series: 'bracket_question_cleared_age_seconds{instance="one", question="over", group="17"}', values: 0 0}
      - {series: 'bracket_ready{instance="one", hall="a"}', values: _ _ 1x6}
      - {series: 'bracket_question_answered{instance="one", hall="a", question="over", group="17"}', values: _ _ 1 0x5}
      - {series: 'bracket_question_held_age_seconds{instance="one", hall="a", question="over", group="17"}', values: _ _ 0+10x6}
    promql_expr_test:
      - {expr: 'sum(bracket:question:held)', eval_time: 80s, exp_samples: [{labels: '{}', value: 1}]}
  - name: every disk is lost, and the new cluster is ready before its backup is restored
    interval: 10s
    input_series:
      - {series: 'bracket_ready{instance="one"}', values: 1x8}
      - {series: 'bracket_inventory_version{instance="one"}', values: 4 4 0 0 0 1x3}
      - {series: 'bracket_question_answered{instance="one", question="over"}', values: 1 0 stale _ _ 0x3}
      - {series: 'bracket_question_held_age_seconds{instance="one", question="over"}', values: 0 10 stale}
    promql_expr_test:
      - {expr: 'sum(bracket:question:held)', eval_time: 80s, exp_samples: [{labels: '{}', value: 1}]}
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
