# LOSS-792: RESUME passed later gaps without a report

A tester found it.

**Symptom.** `RESUME` at the first gap of a compacted topic also passed the later ones, although the table had no key and needs every record.

**Cause.** The acceptance of all gaps up to the partition's end, which suits a table with a key, applied to every table. Gaps were also trusted once the topic's policy was no longer `compact`.

**Fix.** A table without a key stops at each gap that is not of transactions, whatever the policy.

**Test.** `test_table_without_a_key_stops_at_each_gap_but_not_at_transactions` in `tests/kafka/test_broker_faults.py`.
