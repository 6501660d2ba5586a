# WRONG-799: a table that returned from a mirror repeated records

A tester of a later candidate found it. A changed connection file triggers it without that candidate's features.

**Symptom.** A table read a topic, was resumed on its mirror, and returned. It continued at its old position, and stored the mirror's records twice.

**Cause.** Positions are stored by topic id, and any stored one counted as valid.

**Fix.** A position has a `topicGeneration` above those of its partition in other topics. A lower one stops the partition as `TOPIC_REPLACED`.

**Test.** `test_return_from_a_mirror_repeats_no_record` in `tests/kafka/test_broker_faults.py`.
