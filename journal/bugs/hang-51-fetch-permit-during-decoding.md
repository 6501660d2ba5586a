# HANG-51: a silent schema registry delays unrelated Kafka tables (open)

An independent tester found it in the fix of CRASH-16. An intermittent failure of its test showed the second cause.

**Symptom.** While 80 Avro readers waited for a registry, the large records of a JSON table took 47 s. Without the permits, 48 readers of 1 MB records
still delayed them by 6 to 52 s on a frontend of 256 MB.

**Cause.** A reader kept its fetch permit while it was blocked, and other readers needed one. It also keeps the memory reservation of its polled records for
the 10 s of each request. 39 readers filled the frontend's budget, so the JSON reader failed with 53200, and its retries competed with theirs for the whole outage.

**Failed attempt.** Releasing an unneeded permit directly after the poll left those of oversized responses. 48 such readers delayed the JSON table by 27 s.

**Partial fix.** The permits are removed. After a request has timed out, a reader repeats it without a consumer, and starts a session only when it no longer times out.

**Cost.** [CRASH-16](crash-16-large-kafka-batches.md) is open for a backlog again.

**What remains.** Each reader holds its reservation during its first request of an outage, for up to 10 s. Raise the frontend's `--memory`.

**Test.** `reproductions/clients/kafka_silent_registry_holds_permits.py` and `kafka_blocked_readers_delay_other_table.py`.
`kafka_first_registry_timeout_delays_other_table.py` is an expected failure.
