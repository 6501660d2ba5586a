# WRONG-987: three MySQL changes of type rewrite values without a stop

Found by a tester.

**Symptom.** The table is `RUNNING` with the old values after each of these changes, although the events' schemas show them.

| Change | The source's value |
|---|---|
| `BINARY(2)` to `BINARY(4)` | Gets two zero bytes |
| `VARCHAR(5)` to `CHAR(5)` | Loses its trailing spaces |
| `SET('a', 'b')` to `SET('b', 'a')` | Is `b,a` instead of `a,b` |

**Cause.** `FieldType.keepsValues` knows only PostgreSQL's `BPCHAR` as a type that pads or strips, accepts every higher length, and ignores the order of labels.

**Fix.** `FieldType` refuses another length of a `BINARY`, a change from variable-length text to `CHAR`, and another order of a `SET`.

**Test.** `test_change_of_type_that_rewrites_values` in `tests/debezium/test_mysql_type_changes.py`.
