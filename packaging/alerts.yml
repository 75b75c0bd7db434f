# Prometheus alert rules. They expect every server in one scrape job named "bracket".
groups:
  - name: bracket
    rules:
      - alert: BracketServerDown
        expr: up{job="bracket"} == 0
        for: 1m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} cannot be scraped."
      - alert: BracketServerNotReady
        expr: bracket_ready == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has not caught up, or does not hear a majority."
      - alert: BracketNoServerReady
        expr: absent(bracket_ready == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server is ready, so every query is refused.
      - alert: BracketNoLeader
        expr: absent(bracket_leading == 1)
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server leads the registry, so nothing can be changed and no server can rejoin.
      - alert: BracketLeaderKeepsChanging
        expr: max(changes(bracket_epoch[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: The lead keeps moving. Check the servers' network and load.
      - alert: BracketManyRefusals
        expr: >-
          sum(rate(bracket_refusals_total[5m]))
          / (sum(rate(bracket_refusals_total[5m])) + sum(rate(bracket_answers_total[5m]))) > 0.05
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Over 5% of queries are refused. Run `bracket refusals --since 15m`.
      - alert: BracketOverloaded
        expr: rate(bracket_refusals_total{reason="overloaded"}[5m]) > 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is refusing queries for lack of capacity."
      - alert: BracketLateReplies
        expr: increase(bracket_late_replies_total[5m]) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} missed deadlines. It may be short of CPU."
      - alert: BracketRepliesUnrecorded
        expr: increase(bracket_unrecorded_replies_total[5m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} could not record some replies. Its disk may be full or too slow."
      - alert: BracketPartitionLost
        expr: max(bracket_partitions_lost) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have lost most of their servers, so their sensors stand at their limits. Run `bracket status`."
      - alert: BracketStationsMissing
        expr: max(bracket_stations - bracket_stations_synced) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stations are not being heard."
      - alert: BracketSensorsUnreachable
        expr: max(bracket_sensors_unreachable) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sensors are silent. `bracket status` lists them."
      - alert: BracketSensorsOutOfRange
        expr: max(bracket_sensors_out_of_range) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sensors read outside their limits, which may be wrong. `bracket status` lists them."
      - alert: BracketBrokenRates
        expr: max(bracket_sensors_broken_rate) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sensors have changed faster than their max_rate. `bracket status` lists them: correct their rows."
      - alert: BracketSensorAlarm
        expr: increase(bracket_sensor_alarms_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A sensor broke what the inventory declares. The log of {{ $labels.instance }} names it."
  - name: bracket-questions
    rules:
      # If the targets have a label named group, Prometheus has renamed Bracket's own to exported_group.
      # One rule reads all five gauges, so that no scrape can land between them.
      - record: bracket:question:max
        expr: >-
          max by (question, group, gauge) (label_replace(
          label_replace({__name__=~"bracket_question_answered|bracket_question_yes|bracket_question_holds|bracket_question_reachable_yes|bracket_ready"}
          and on (instance, group) up{group!=""}, "group", "$1", "exported_group", "(.*)"), "gauge", "$1", "__name__", "bracket_(?:question_)?(.*)")
          or label_replace({__name__=~"bracket_question_answered|bracket_question_yes|bracket_question_holds|bracket_question_reachable_yes|bracket_ready"}
          unless on (instance, group) up{group!=""}, "gauge", "$1", "__name__", "bracket_(?:question_)?(.*)"))
      # ALERTS would forget in an outage of Prometheus itself. It is read only for alerts that older rules raised.
      - record: bracket:question:held_before
        expr: >-
          max by (question, group) (last_over_time(bracket:question:held[1d]) or on (question, group) ALERTS{alertname="BracketQuestionHolds"}) == 1
      # A decision that held only between two scrapes shows in its count alone. This needs a scrape at least once a minute.
      - record: bracket:question:held_unseen
        expr: >-
          group by (question, group) (
          label_replace(increase(bracket_question_holds_total[3m]) > 0 and on (instance, group) up{group!=""}, "group", "$1", "exported_group", "(.*)")
          or increase(bracket_question_holds_total[3m]) > 0 unless on (instance, group) up{group!=""})
          unless on (question, group) max_over_time(bracket:question:max{gauge="holds"}[3m]) == 1
      # Only a "no", or removing the question, ends this, with one 0. Losing its sensors or every server must not look like an all-clear.
      - record: bracket:question:held
        expr: >-
          max by (question, group) (bracket:question:max{gauge="holds"}) == 1
          or bracket:question:held_unseen
          or (bracket:question:held_before unless on (question, group) bracket:question:max{gauge="yes"} == 0)
          and on (question) bracket:question:max
          or bracket:question:held_before unless on () bracket:question:max{gauge="ready"} == 1
          or bracket:question:held_before * 0
      - alert: BracketQuestionHolds
        expr: bracket:question:held == 1
        labels: {severity: critical}
        annotations:
          summary: "The decision {{ $labels.question }} {{ $labels.group }} holds. `bracket question list` shows its interval."
      # After all servers have restarted, only the alert above remembers a group that has lost its sensors.
      - alert: BracketQuestionCannotTell
        expr: >-
          max by (question, group) (bracket:question:max{gauge="answered"}) == 0
          or max by (question, group) (ALERTS{alertname="BracketQuestionHolds"})
          unless on (question, group) bracket:question:max
          and on (question) bracket:question:max
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Bracket cannot tell {{ $labels.question }} {{ $labels.group }}. `bracket history --question {{ $labels.question }}` says why."
      # The whole cannot be told, but the sensors that can be reached say yes. This neither raises nor ends BracketQuestionHolds.
      - alert: BracketQuestionYesWhereReachable
        expr: >-
          max by (question, group) (bracket:question:max{gauge="reachable_yes"}) == 1
          unless on (question, group) bracket:question:max{gauge="answered"} == 1
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The decision {{ $labels.question }} {{ $labels.group }} is yes for the sensors that can be reached. `bracket history --question {{ $labels.question }}` names the others."
