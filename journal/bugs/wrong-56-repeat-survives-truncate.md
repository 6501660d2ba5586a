# WRONG-56: a repeated insert of another MySQL server survived a truncate

An independent tester of Kafka input found it.

**Symptom.** A truncated row returned when Debezium repeated an insert and a truncate of the same second.

**Cause.** The fix of LOSS-39 ordered them by the connector's time, which is later in a repeat.

**Fix.** With equal source times the offsets decide, and the event is `UNVERIFIED`.

**Cost.** If the insert's source time is later than the truncate's, the repeat looks like a failover, and is applied with that report.

**Test.** `reproductions/clients/debezium_repeat_of_other_server_survives_truncate.py`.
