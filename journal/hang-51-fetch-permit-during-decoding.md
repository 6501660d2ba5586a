# HANG-51: a silent schema registry delayed unrelated Kafka tables

An independent tester found it in the fix of CRASH-16. No release has it.

**Symptom.** While 80 Avro readers waited for a registry, the large records of a JSON table took 47 s.

**Cause.** A reader kept its fetch permit while it was blocked, and other readers needed one.

**Failed attempt.** Releasing an unneeded permit directly after the poll left those of oversized responses. 48 such readers delayed the JSON table by 27 s.

**Fix.** The permits are removed.

**Cost.** [CRASH-16](crash-16-large-kafka-batches.md) is open for a backlog again.

**Test.** `reproductions/clients/kafka_silent_registry_holds_permits.py` and `kafka_blocked_readers_delay_other_table.py`.
