# LOSS-980: an open transaction hides a restored broker's loss

Found by a tester.

**Symptom.** A table's position follows an aborted transaction. The broker starts from a copy that lacks this transaction, and reaches the same leader epoch.
A new transaction takes those offsets, and commits after the reader has connected. The table skips its first records, and is `RUNNING` without an error.

**Cause.** The last record is intact, and the fetch ends at the open transaction, below the position. `PollFilter.filterRecords` then clears `isVerifying` and the session seeks
the position, so the offsets in between are never compared. `PositionCheck.checkEnd` has the end of the uncommitted records, which is beyond the position.

**Test.** `test_transaction_at_lost_aborted_offsets` in `tests/kafka/test_restored_positions.py`. If the transaction commits earlier, the table stops as `TRUNCATED`.
