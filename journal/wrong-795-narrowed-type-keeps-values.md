# WRONG-795: rows kept their values after the source narrowed a type

A tester found it with a real connector.

**Symptom.** After `ALTER COLUMN TYPE` from `double precision` to `integer`, or from `timestamp` to `date`, the old rows kept their values.

**Cause.** `TypeFamily` accepted every change within a family.

**Fix.** Positions store each column's exact types, and only [listed widenings](kafka-evidence.md) pass. The shipped configurations add the source's lengths and scales to the schemas. `TypeFamily` remains for
the first event after an upgrade, whose position has nothing else.

**Test.** `test_changed_type` in `tests/debezium/test_source_evidence.py`, with eight changes that must stop and eight that must not.
