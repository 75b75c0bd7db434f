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
      # Only a ready server with an inventory can end these two alerts. Losing the servers must not look like an all-clear.
      - record: bracket:sensors_out_of_range
        expr: >-
          max(bracket_sensors_out_of_range > 0 or bracket_sensors_out_of_range unless on (job, instance) (bracket_ready == 0 or bracket_inventory_version == 0))
          or last_over_time(bracket:sensors_out_of_range[1d])
      - record: bracket:sensors_broken_rate
        expr: >-
          max(bracket_sensors_broken_rate > 0 or bracket_sensors_broken_rate unless on (job, instance) (bracket_ready == 0 or bracket_inventory_version == 0))
          or last_over_time(bracket:sensors_broken_rate[1d])
      - alert: BracketSensorsOutOfRange
        expr: bracket:sensors_out_of_range > 0
        labels: {severity: critical}
        annotations:
          summary: "{{ $value }} sensors read outside their limits, which may be wrong. `bracket status` lists them."
      - alert: BracketBrokenRates
        expr: bracket:sensors_broken_rate > 0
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
      # One rule reads all that the servers say, so that no scrape can land between two readings.
      # Servers are scraped at different times, so each gauge that ends in _at is the time of an event, on Prometheus's clock.
      # A slow scrape can make that too early, but never too late. The last minute is read too, for a server that has just been lost.
      # To save work, that is read only every fifth second, and just before a scrape that failed.
      # A server that is yet to be upgraded gives no ages, and its scrape's time stands in.
      # timestamp() is slow, so series that every group has take their time from bracket_ready, which comes in the same scrape.
      - record: bracket:question:scraped
        expr: >-
          label_replace(max by (question, group, exported_group) (
          timestamp(bracket_question_held_age_seconds) - bracket_question_held_age_seconds
          or max by (job, instance) (timestamp(bracket_ready)) * on (job, instance) group_right () (bracket_question_holds == 1)
          or max_over_time(((min by (job, instance) (timestamp(bracket_ready offset 1s)) and on (job, instance) (up{job="bracket"} == 0 or bracket_ready offset 1s * 0 + 1 == time() % 5))
          - on (job, instance) group_right () bracket_question_held_age_seconds offset 1s)[1m:1s])
          ), "gauge", "held_at", "", "")
          or label_replace(max by (question, group, exported_group) (
          min by (job, instance) (timestamp(bracket_ready)) - on (job, instance) group_right () bracket_question_cleared_age_seconds
          or min by (job, instance) (timestamp(bracket_ready)) - on (job, instance) group_right () (bracket_question_yes == 0)
          or max_over_time(((min by (job, instance) (timestamp(bracket_ready offset 1s)) and on (job, instance) (up{job="bracket"} == 0 or bracket_ready offset 1s * 0 + 1 == time() % 5))
          - on (job, instance) group_right () bracket_question_cleared_age_seconds offset 1s)[1m:1s])
          ), "gauge", "cleared_at", "", "")
          or label_replace(max by (question, group, exported_group) (bracket_question_answered unless on (job, instance) up == 0), "gauge", "answered", "", "")
          or label_replace(max by (question, group, exported_group) (bracket_question_reachable_yes unless on (job, instance) up == 0), "gauge", "reachable_yes", "", "")
          or label_replace(max by (group) (timestamp(bracket_ready) and bracket_ready == 1
          unless on (job, instance) (up == 0 or bracket_inventory_version == 0)), "gauge", "ready_at", "", "")
      # If the targets have a label named group, Prometheus has renamed Bracket's own to exported_group.
      - record: bracket:question:max
        expr: >-
          max by (question, group, gauge) (
          label_replace(max without (group) (bracket:question:scraped and on (group) last_over_time(bracket_ready{group!=""}[10m])), "group", "$1", "exported_group", "(?s)(.*)")
          or bracket:question:scraped unless on (group) last_over_time(bracket_ready{group!=""}[10m]))
      # ALERTS would forget in an outage of Prometheus itself.
      - record: bracket:question:held_before
        expr: last_over_time(bracket:question:held[1d]) == 1
      # Prometheus remembers the last hold, since every server may be lost. An alert that the last release's rules raised counts from now.
      - record: bracket:question:held_at
        expr: >-
          max by (question, group) (bracket:question:max{gauge="held_at"} or last_over_time(bracket:question:held_at[1d]))
          and on (question, group) (bracket:question:max{gauge="held_at"} or bracket:question:held_before)
          or bracket:question:held_before * time()
      # No server has the question, though one was ready after its hold. One with no inventory does not count, since it may be waiting for a restore.
      - record: bracket:question:removed_at
        expr: >-
          (last_over_time(bracket:question:held_at[2m]) unless on (question) bracket:question:max{gauge="answered"}) * 0
          + on () group_left bracket:question:max{gauge="ready_at"} >= last_over_time(bracket:question:held_at[2m])
      # This is remembered for as long as some server may yet tell of an earlier hold.
      - record: bracket:question:cleared_at
        expr: >-
          max by (question, group) (bracket:question:max{gauge="cleared_at"} or label_replace(bracket:question:removed_at, "gauge", "removed_at", "", "")
          or bracket:question:cleared_at > time() - 600 or bracket:question:cleared_at and bracket:question:held_at)
      # Only a later no, or the question's going, ends this, with one 0. Losing its sensors or every server must not look like an all-clear.
      - record: bracket:question:held
        expr: >-
          group by (question, group) (bracket:question:held_at unless bracket:question:held_at <= bracket:question:cleared_at)
          or bracket:question:held_before * 0
      # This is 1 for a hold that is over, and came after the alert was last raised or ended.
      - record: bracket:question:held_unseen
        expr: >-
          group by (question, group) (bracket:question:held or bracket:question:removed_at) * 0
          or group by (question, group) (bracket:question:held_at > scalar(min(min_over_time(timestamp(bracket_ready)[10m:1s])))
          unless bracket:question:held_at <= last_over_time(bracket:question:told_at[1h]))
      - record: bracket:question:told_at
        expr: (bracket:question:held or bracket:question:held_unseen == 1) * 0 + time() or bracket:question:removed_at
      - alert: BracketQuestionHolds
        expr: bracket:question:held == 1 or last_over_time(bracket:question:held_unseen[2m]) == 1
        labels: {severity: critical}
        annotations:
          summary: "The decision {{ $labels.question }} {{ $labels.group }} holds. `bracket question list` shows its interval."
      # After all servers have restarted, only the alert above remembers a group that has lost its sensors.
      - alert: BracketQuestionCannotTell
        expr: >-
          max by (question, group) (bracket:question:max{gauge="answered"}) == 0
          or max by (question, group) (bracket:question:held == 1)
          unless on (question, group) bracket:question:max{gauge="answered"}
          and on (question) bracket:question:max{gauge="answered"}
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
