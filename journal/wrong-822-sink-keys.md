# WRONG-822 and WRONG-823: a sink's keys were equal in the target, but not for the sink

**Found by** a tester. With the keys `1.5` and `1.50`, a PostgreSQL sink deleted a row that the view had (WRONG-822). Two points that differed in the 17th digit had
one JSON key in Kafka, so one's tombstone deleted the other (WRONG-823).

**Cause.** `UniqueKeyCheck` compared physical values. A key was written like a value, with 15 decimal places.

**Fix.** The check uses the canonical keys of `GROUP BY`, which also covers intervals, `jsonb`, `-0`, `character` and arrays. A JSON key has all digits and the sign of zero.

A sink that began in feature version 1 can have written a rounded key, which an exact tombstone would miss. It stops at the first key that rounding changes. The
progress of later sinks has `keys=exact`. Checking the uniqueness of the rounded keys instead would not suffice: a key could replace an equal one within an epoch, before its tombstone.

**Cost.** One expression per key column of those types, if the plan does not prove the key unique; not measured.

**Tests.** `test_equal_values_are_one_key`, `test_different_geometries_have_different_keys` and `test_upgrade.py` in `tests/sinks`.
