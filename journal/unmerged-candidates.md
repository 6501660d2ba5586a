# Candidates that are only in the history

Each range is an ancestor of this commit, but its changes are not in the tree, because no independent test and no whole CI run has covered it.
Apply one with `git cherry-pick 0774c680..HEAD_COMMIT`. Its own journal file lists what was measured and what is untested.

| Head | Content | Before it is merged |
|---|---|---|
| `698eb177` | Health checks, a drain on termination, a Helm chart; nodes refuse a connection that is meant for another name | Its greeting would prevent a rolling upgrade. [LOSS-681](loss-681-copy-on-the-wrong-worker.md) has another fix |
| `a2a464fd` | SQL functions, `TRUNCATE`, `CREATE TABLE AS`, cursors, more `0A000` refusals | `TRUNCATE` of a stream forgets its write ids |
| `a417f8b7` | Kafka metadata columns, generated columns, `ALTER` of brokers, Protobuf | Run the Kafka and Debezium tests, and `KafkaBenchmark` |
| `a934d715` | Catalog deltas, and idle views per customer on a busy table | Results depend on its index of filters |
| `eaba649a` | Reads that overlap their confirmation; scans that switch to a finished index | No test guards its comparison of epochs |
| `1f34d16c` | Byte credits in place of the admission queues | No valid benchmark exists |
| `0184bc94` | A `staleness_ms` that falls during a catch-up; placement by demand | Only the first commit gains anything on a real cluster |

## The refused tree

`8e6739ca` is one commit on `4c728174`. It has all of these ranges, further features and speed work, and their journal under `journal/bugs/`.
Its individual commits are lost, and no whole CI run passed on it. On 400 workers it delayed unaffected views by 7 to 25 s (`journal/overload-on-400-workers.md` there).

| Part | State |
|---|---|
| WRONG-400, HANG-400, CRASH-640, and the [restored tests](changed-tests.md) | Taken; each test of a fix was seen failing without it |
| WRONG-560, -620, -623, -650 | Fixed again, as WRONG-852, -799, -742 and in the subscriptions' own entry |
| Byte credits, with their fixes of CRASH-50, HANG-44, HANG-561 and PROMISE-47. They leave HANG-300 | Not taken. They are further along there than in `1f34d16c`, but change messages without a feature version |
| The type lookup of pgJDBC (`dd04674a`), `staleness_ms` during a catch-up (`9744e39a`), scans that switch to a finished index (`a37995a5`), the merge buffers and cheaper changes | Not taken yet |
| CRASH-580, LEAK-620, WRONG-621, HANG-622 | Bugs of features that this tree lacks |
| "no reachable worker has checkpoint chunk" on separate machines | Seen there, and unexplained |
