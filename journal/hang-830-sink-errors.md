# HANG-830, HANG-831 and PROMISE-832: a target's errors and notices blocked sinks

**Found by** a tester.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| HANG-830 | After PostgreSQL quoted a value of 6 MB, no sink could stop or resume | All tasks' progress was one change, which exceeded a Raft entry | An error keeps its first and last 1,000 characters, and each stopped task has its own change |
| HANG-831 | A trigger's notices filled the heap, and the snapshot restarted forever | pgJDBC keeps every notice until the statement is closed | `client_min_messages = error`. `INFO` ignores that, so the waiting thread also discards the notices every 20 ms |
| PROMISE-832 | A stopped Kafka sink hid the records of other producers for 10 minutes | Its transaction stayed open | The writer aborts it before the sink is `STOPPED` |

The PostgreSQL sink also stopped only for six classes of errors, so a trigger's own SQLSTATE was retried forever. It now retries only the listed transient ones.

**Wrong guess.** `Statement.getWarnings` fails once the statement is closed. The first version took that for an error of the target, and stopped healthy sinks; two of the new tests found it.

**Tests.** `test_error_that_quotes_a_large_value_stops_the_sink` and `test_notices_exceed_the_memory` in `tests/sinks/test_postgres_contents.py`; `test_stopped_sink_hides_no_records_of_another`.
