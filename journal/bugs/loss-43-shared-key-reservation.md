# LOSS-43: ended Debezium sessions kept their memory, and later transactions lost rows

An independent tester found it in a review of the fix of [CRASH-15](crash-15-debezium-replaced-rows.md). No release has it.

**Symptom.** After four tables were dropped on a frontend of 256 MB, an update of 4,000 shared keys left 3,170 rows, and reported the others as `UNVERIFIED`.

**Cause.** Nothing released the reservation of a session's replaced rows, so ended sessions used up the share of all histories.

**Fix.** `ReaderSession.close` releases it. The only other reservation of a session, that of its polls, is released with its consumer.

**Cost.** None.

**Test.** `reproductions/clients/debezium_ended_sessions_keep_memory.py`.
