# Candidates that are only in the history

Each range is an ancestor of this commit, but its changes are not in the tree, because no independent test and no whole CI run has covered it.
Apply one with `git cherry-pick 0774c680..HEAD_COMMIT`. Its own journal file lists what was measured and what is untested.

| Head | Content | Before it is merged |
|---|---|---|
| `698eb177` | Health checks, a drain on termination, a Helm chart; nodes refuse a connection that is meant for another name | It fixes the loss of a copy under exchanged DNS records. The greeting changes for all nodes |
| `a2a464fd` | SQL functions, `TRUNCATE`, `CREATE TABLE AS`, cursors, more `0A000` refusals | `TRUNCATE` of a stream forgets its write ids |
| `a417f8b7` | Kafka metadata columns, generated columns, `ALTER` of brokers, Protobuf | Run the Kafka and Debezium tests, and `KafkaBenchmark` |
| `a934d715` | Catalog deltas, and idle views per customer on a busy table | Results depend on its index of filters |
| `eaba649a` | Reads that overlap their confirmation; scans that switch to a finished index | No test guards its comparison of epochs |
| `1f34d16c` | Byte credits in place of the admission queues | No valid benchmark exists |
| `0184bc94` | A `staleness_ms` that falls during a catch-up; placement by demand | Only the first commit gains anything on a real cluster |
