# LOSS-801: an upgrade dropped the rows that a deferred constraint had displaced

An audit of the records found it.

**Symptom.** Release `9ed61b1f` kept such rows in its position. An upgrade within their transaction lost them, without a stop.

**Cause.** The conversion of the position ignored them.

**Fix.** The table stops as `UNKNOWN_POSITION` if the latest position has any. Carrying them over was rejected: the position has neither their record keys nor their source positions, and can omit some.

**Test.** `test_upgrade_within_a_transaction_that_shares_a_key` in `tests/debezium/test_merge_state.py`.
