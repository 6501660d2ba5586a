# LOSS-28: a write that followed a repeat in one query was discarded

An independent tester of the fixes found it in the unreleased fix of [WRONG-6](wrong-6-implicit-transactions.md).

**Symptom.** `SET termflow.write_id; INSERT A; INSERT X` was retried as `SET termflow.write_id; INSERT A; INSERT Y`. Y was acknowledged and not stored.

**Cause.** The id covered as many statements as its original had, whatever they were. The contract gives it to the next write statement only.

**Fix.** If the id is a repeat, the later statements are a new write. If it is new, they still share its write, so the query stays atomic. An
original that commits between that lookup and the write would discard them, so the write stores a random number with its outcomes and reads it
back; without it, the query fails with `40001`. An older id on a later table of the query is now refused before the first table commits.

**Cost.** Two more requests to the log for a query with a write id and several writes to its table.

**Tests.** `reproductions/clients/repeat_discards_next_write.py`; `TransactionTest.writeIdBelongsToTheFirstWriteOfItsQuery` and `concurrentRepeatsKeepTheirLaterWrites`.
