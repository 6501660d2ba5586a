# WRONG-52: a Debezium timestamp(3) beside a timestamp(6) was stored in 1970

An independent tester of the clients found it.

**Cause.** JSON without schemas has milliseconds for a precision up to 3, and microseconds above. `timestamp_unit` applied to all columns.

**Fix.** With a finer `timestamp_unit`, a column with a precision up to 3 reads milliseconds, unless that exceeds the year 9999.

**Cost.** A column that declares a lower precision than its source's microseconds, against the manual, misreads times from 1962 to 1977.

**Test.** `reproductions/clients/debezium_mixed_timestamp_precisions.py`.
