# PROMISE-941: a PostgreSQL sink stops after a change of type that keeps every value (open)

Found by a tester.

**Symptom.** A column of the target changes from `date` to `timestamp`, from `numeric(4,2)[]` to `numeric(9,4)[]`, or from `numeric` to a domain over it.
The sink stops with "differs from the view", and again after `RESUME`, although a wider type is the documented remedy for a refused value.

**Cause.** The checksum hashes the text of a row. `RowChecksum.formatAggregates` normalizes only the types named `numeric`, `bpchar` and `timestamptz`, and no array, domain or `date`.

**Test.** `tests/sinks/test_widened_columns.py`.
