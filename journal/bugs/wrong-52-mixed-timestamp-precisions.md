# WRONG-52: a Debezium timestamp(3) beside a timestamp(6) was stored in 1970

An independent tester of the clients found it.

**Cause.** JSON without schemas has milliseconds for a precision up to 3, and microseconds above. `timestamp_unit` applied to all columns.

**Fix.** With a finer `timestamp_unit`, a column with a precision up to 3 reads milliseconds. Its source can have a higher precision, so with
`microseconds` that applies only to the years 1000 to 3000, `0001-01-01` and `9999-12-31`. A number that is valid in both units is `UNVERIFIED`,
unless its milliseconds are one of those days or in the years 1800 to 2200.

**Failed attempt.** Reading milliseconds up to the year 9999 misread the microseconds of 1962 to 1977.

**Cost.** Milliseconds outside those years are read as microseconds, and reported.

**Final fix.** The milliseconds of 2024 are also the microseconds of January 1970, so every rule misreads one of them. The rule above is
deleted. `timestamp_unit` names units of single columns, a definition that needs one fails with `22023`, and a stored table
[stops](../kafka-stops.md) at an ambiguous number.

**Tests.** `tests/kafka/test_decoding.py` and `DebeziumValuesTest`.
