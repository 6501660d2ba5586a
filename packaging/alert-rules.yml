# Example Prometheus alert rules; see docs/monitoring.md.
# Every frontend reports the whole cluster, so the rules aggregate over the instances.
groups:
  - name: termflow
    rules:
      - alert: TermflowNoCoordinator
        expr: max(termflow_coordinator_up) == 0 or absent(termflow_coordinator_up)
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No frontend reaches a coordinator leader, so views neither commit nor answer."}
      - alert: TermflowNoLog
        expr: max(termflow_log_up) == 0
        for: 30s
        labels: {severity: page}
        annotations: {summary: "No frontend reaches the log's leader, so writes fail."}
      - alert: TermflowViewSuspended
        expr: max by (view) (termflow_view_state{state="suspended"})
        labels: {severity: page}
        annotations: {summary: "View {{ $labels.view }} is suspended; see last_error in termflow.views."}
      - alert: TermflowViewStale
        expr: max by (view) (termflow_view_staleness_seconds) > 10
        for: 1m
        labels: {severity: page}
        annotations: {summary: "View {{ $labels.view }} is {{ $value | humanizeDuration }} behind."}
      - alert: TermflowViewResetsRepeatedly
        expr: max by (view) (increase(termflow_view_resets_total[10m])) > 5
        labels: {severity: warning}
        annotations: {summary: "View {{ $labels.view }} resets repeatedly; see termflow.resets."}
      - alert: TermflowSlowCommits
        expr: max by (view) (avg_over_time(termflow_view_commit_duration_seconds[5m])) > 1
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "An epoch of view {{ $labels.view }} takes over a second."}
      - alert: TermflowNodeDown
        expr: max by (node, host) (termflow_node_up) == 0
        for: 2m
        labels: {severity: warning}
        annotations: {summary: "Node {{ $labels.node }} on {{ $labels.host }} is dead."}
      - alert: TermflowDiskFilling
        expr: min by (node) (predict_linear(termflow_node_disk_free_bytes[30m], 4 * 3600)) < 0
        for: 15m
        labels: {severity: warning}
        annotations: {summary: "The disk of node {{ $labels.node }} fills within 4 hours."}
      - alert: TermflowKafkaReaderFailing
        expr: min by (table) (termflow_kafka_reader_up) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Table {{ $labels.table }} cannot read Kafka, or is stopped; see termflow.kafka_readers."}
      - alert: TermflowKafkaRecordsNotStored
        expr: sum by (table) (increase(termflow_kafka_errors_total[10m])) > 0
        labels: {severity: warning}
        annotations: {summary: "Table {{ $labels.table }} met malformed or deleted records; see termflow.kafka_errors."}
      - alert: TermflowSourceNotReplicating
        expr: max by (source) (termflow_source_state{state=~"failing|stopped"}) == 1 or max by (source) (termflow_source_stopped_tables) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Source {{ $labels.source }} or one of its tables is failing or stopped; see termflow.sources."}
      - alert: TermflowSinkNotDelivering
        expr: max by (sink) (termflow_sink_state{state=~"failing|stopped"}) == 1
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Sink {{ $labels.sink }} is failing or stopped; see termflow.sinks."}
      - alert: TermflowSinkLagging
        expr: max by (sink) (termflow_sink_lag_seconds) > 30
        for: 5m
        labels: {severity: warning}
        annotations: {summary: "Sink {{ $labels.sink }} is {{ $value | humanizeDuration }} behind."}
