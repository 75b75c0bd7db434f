# Prometheus alert rules. They expect every server in one scrape job named "bracket".
# To watch several sites, give each site's targets the label "site".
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
        expr: (group by (site) (up{job="bracket"}) or absent(up{job="bracket"})) unless on (site) bracket_ready == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server is ready, so every query is refused.
      - alert: BracketNoLeader
        expr: (group by (site) (up{job="bracket"}) or absent(up{job="bracket"})) unless on (site) bracket_leading == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: No server leads the registry, so nothing can be changed and no server can rejoin.
      - alert: BracketSitesAreMixed
        expr: sum by (site) (bracket_leading) > 1
        for: 6m
        labels: {severity: critical}
        annotations:
          summary: Several sites are scraped as one, so their alarms are confused. Give each site's targets the label `site`.
      - alert: BracketLeaderKeepsChanging
        expr: max by (site) (changes(bracket_epoch[15m])) > 6
        labels: {severity: warning}
        annotations:
          summary: The lead keeps moving. Check the servers' network and load.
      - alert: BracketManyRefusals
        expr: >-
          sum by (site) (rate(bracket_refusals_total[5m]))
          / (sum by (site) (rate(bracket_refusals_total[5m])) + sum by (site) (rate(bracket_answers_total[5m]))) > 0.05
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
        expr: max by (site) (bracket_partitions_lost) > 0
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} partitions have lost most of their servers, so their sensors stand at their limits. Run `bracket status`."
      - alert: BracketHealingHeld
        expr: max by (site) (bracket_healing_hold_seconds) > 0
        for: 4h
        labels: {severity: warning}
        annotations:
          summary: "Healing has been held for four hours, so lost copies of partitions are not replaced. Run `bracket status`."
      - alert: BracketStationsMissing
        expr: max by (site) (bracket_stations - bracket_stations_synced) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} stations are not being heard."
      - alert: BracketSensorsUnreachable
        expr: max by (site) (bracket_sensors_unreachable) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sensors are silent. `bracket status` lists them."
      # Only a ready server with an inventory can end these two alerts. Losing the servers must not look like an all-clear.
      - record: bracket:sensors_out_of_range
        expr: >-
          max by (site) (bracket_sensors_out_of_range > 0 or bracket_sensors_out_of_range unless on (job, instance) (bracket_ready == 0 or bracket_inventory_version == 0))
          or last_over_time(bracket:sensors_out_of_range[1d]) and on (site) (group by (site) (up{job="bracket"}) or absent(up{job="bracket"}))
      - alert: BracketSensorsOutOfRange
        expr: (max by (site) (bracket_sensors_out_of_range > 0) or bracket:sensors_out_of_range) > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sensors read outside their limits, which may be wrong. `bracket status` lists them."
      - record: bracket:sensors_broken_rate
        expr: >-
          max by (site) (bracket_sensors_broken_rate > 0 or bracket_sensors_broken_rate unless on (job, instance) (bracket_ready == 0 or bracket_inventory_version == 0))
          or last_over_time(bracket:sensors_broken_rate[1d]) and on (site) (group by (site) (up{job="bracket"}) or absent(up{job="bracket"}))
      - alert: BracketBrokenRates
        expr: (max by (site) (bracket_sensors_broken_rate > 0) or bracket:sensors_broken_rate) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} sensors have changed faster than their max_rate. `bracket status` lists them: correct their rows."
      - alert: BracketSensorAlarm
        expr: increase(bracket_sensor_alarms_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "A sensor broke what the inventory declares. The log of {{ $labels.instance }} names it."
  # An alarm's count of transitions only rises, and is odd while it is on. So the greatest that any server has given is the latest.
  # The alerts read the servers' own series. Records only remember, so they may come late.
  - name: bracket-questions
    rules:
      # Before "and" are each alarm's labels: the latest that a server has given, those that are remembered while none is heard, or none.
      # After it come an alarm that is on, and a hold that came and went unseen, which fires until it is remembered.
      # The last line is for servers that have not been upgraded, and count nothing.
      - alert: BracketQuestionHolds
        expr: >-
          group without (part) (label_replace(label_replace(
          (group without (job, instance, group) (last_over_time(bracket_question_alert_labels{severity!=""}[2m])
          == on (site, question, part) group_left () max by (site, question, part) (last_over_time(bracket_question_alert_labels[2m]))
          or last_over_time(bracket:alarm:labels[1d]) == on (site, question, part) group_left () max by (site, question, part) (last_over_time(bracket:alarm:labels[1d]))
          unless on (site, question, part) max_over_time(bracket_question_transitions[2m]))
          or on (site, question, part) group by (site, question, part) (max_over_time(bracket_question_transitions[2m]) or last_over_time(bracket:alarm:remembered[1d])))
          and on (site, question, part) (
          max by (site, question, part) (max_over_time(bracket_question_transitions[2m])
          or last_over_time(bracket:alarm:remembered[1d]) and on (site) (group by (site) (up{job="bracket"}) or absent(up{job="bracket"}))) % 2 == 1
          or max by (site, question, part) (max_over_time(bracket_question_transitions[2m]))
          unless max by (site, question, part) (max_over_time(bracket_question_transitions[2m])) <= max by (site, question, part) (
          max_over_time(bracket:alarm:seen[10m] offset 1s) or ceil(max_over_time(bracket:alarm:remembered[2d] offset 2m) / 2) * 2)),
          "group", "$1", "part", "(?s)(.*)"), "group", "", "sensor", "(?s).+"))
          or on (site, question, group) group by (site, question, group) (
          label_replace(bracket_question_holds == 1 unless on (job, instance) bracket_question_transitions, "group", "$1", "exported_group", "(?s)(.+)"))
        labels:
          severity: '{{ or $labels.severity "critical" }}'
          # Alertmanager's stock rule lets a critical alert mute each warning of the same name and service.
          service: '{{ if $labels.service }}{{ $labels.service }}{{ else }}{{ or $labels.site "bracket" }}/{{ $labels.question }}{{ end }}'
        annotations:
          summary: 'The decision {{ $labels.question }} {{ or $labels.group $labels.sensor "" }} holds. `bracket question show {{ $labels.question }}` says more.'
          interval: >-
            {{ $alarm := printf "{site=%q,question=%q,part=%q}" (or $labels.site "") $labels.question (or $labels.group $labels.sensor "") -}}
            {{ with query (print "min(bracket_question_alarm_low" $alarm ")") }}{{ . | first | value }} to
            {{ range query (print "max(bracket_question_alarm_high" $alarm ")") }}{{ . | value }}{{ end }}{{ else }}unknown{{ end }}
      # This is the count that will end a hold for which the alert is firing. The label keeps it apart from the other record.
      - record: bracket:alarm:seen
        expr: >-
          label_replace(max by (site, question, part) (max_over_time(bracket_question_transitions[2m]) + 1
          and max_over_time(bracket_question_transitions[2m]) % 2 == 1), "by", "alert", "", "")
      # These two take the question's labels, if it has any. Without honor_labels, a target's label group renames Bracket's to exported_group.
      # The first goes on firing while no server is ready, since its alarm is then no less blind.
      - alert: BracketQuestionCannotTell
        expr: >-
          group without (job, instance, exported_group, sensor) (label_replace(
          bracket_question_unknown_labels and on (site, question, group, exported_group) max by (site, question, group, exported_group, sensor) (bracket_question_answered) == 0
          or on (site, question, group, exported_group) max by (site, question, group, exported_group, sensor) (bracket_question_answered) == 0,
          "group", "$1", "exported_group", "(?s)(.+)"))
          or on (site, question, group) group without (alertname, alertstate, alertgroup, severity) (
          ALERTS{alertname="BracketQuestionCannotTell", alertstate="firing"} and on (site) up{job="bracket"} unless on (site) bracket_ready == 1)
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "Bracket cannot tell {{ $labels.question }} {{ $labels.group }}. `bracket history --question {{ $labels.question }}` says why."
      # The whole cannot be told, but the sensors that can be reached say yes. This neither raises nor ends BracketQuestionHolds.
      - alert: BracketQuestionYesWhereReachable
        expr: >-
          group without (job, instance, exported_group) (label_replace(
          (bracket_question_unknown_labels == 1
          or on (site, question, group, exported_group) group by (site, question, group, exported_group) (bracket_question_reachable_yes == 1))
          unless on (site, question, group, exported_group) bracket_question_answered == 1,
          "group", "$1", "exported_group", "(?s)(.+)"))
        for: 30s
        labels: {severity: warning}
        annotations:
          summary: "The decision {{ $labels.question }} {{ $labels.group }} is yes for the sensors that can be reached. `bracket history --question {{ $labels.question }}` names the others."
  # Losing every server, or rebuilding the site, must not look like an all-clear. So Prometheus remembers each alarm that is on.
  - name: bracket-memory
    interval: 1m
    rules:
      # An even count is kept for longer, to outlast a server that has not heard of it.
      # Once no server has given an odd one for two minutes, any no or removal of the last minute is later than that hold. It leaves one 0.
      - record: bracket:alarm:remembered
        expr: >-
          max by (site, question, part) (
          max_over_time(bracket_question_transitions[2m]) or floor(max_over_time(bracket_question_transitions[10m]) / 2) * 2
          or (last_over_time(bracket:alarm:remembered[1d]) % 2 > 0) * last_over_time(bracket:alarm:remembered[1d])
          unless on (site, question) last_over_time(bracket_question_removed[1m])
          unless on (site, question, part) (last_over_time(bracket_question_ended[1m])
          or last_over_time(bracket:alarm:remembered[1d]) and on (site, question) last_over_time(bracket_question_others_clear[1m])
          unless on (site, question, part) label_replace(max_over_time(bracket_question_answered{sensor!=""}[1m]), "part", "$1", "sensor", "(?s)(.*)")
          or label_replace(min_over_time(bracket_question_yes{sensor=""}[1m]) == 0, "part", "$1", "group", "(?s)(.*)")
          or label_replace(min_over_time(bracket_question_yes{group!=""}[1m]) == 0, "part", "$1", "exported_group", "(?s)(.*)")))
          or (last_over_time(bracket:alarm:remembered[1d]) % 2 > 0) * 0
      # An alert whose labels changed would end, and another would begin. The value tells the latest labels from earlier ones.
      # An alarm that has lost its labels is recorded with none. Like the count, they are read from before the servers were lost.
      - record: bracket:alarm:labels
        expr: >-
          time() * group without (job, instance, group) (last_over_time(bracket_question_alert_labels{severity!=""}[2m])
          == on (site, question, part) group_left () max by (site, question, part) (last_over_time(bracket_question_alert_labels[2m]))
          or on (site, question, part) group by (site, question, part) (max_over_time(bracket_question_transitions[2m]))
          and on (site, question, part) last_over_time(bracket:alarm:labels{severity!=""}[1d])
          or last_over_time(bracket:alarm:labels[1d]) == on (site, question, part) group_left () max by (site, question, part) (last_over_time(bracket:alarm:labels[1d]))
          and on (site, question, part) last_over_time(bracket:alarm:remembered[1d]) % 2 == 1
          unless on (site, question, part) max_over_time(bracket_question_transitions[2m]))
