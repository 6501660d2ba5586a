# WRONG-30: statement_timestamp() did not advance in a block, and two more session errors

Independent testers of the clients found all three.

| Symptom | Cause | Fix |
|---|---|---|
| `statement_timestamp()` was the start of the block | It was bound as `now()` | In a query or write it is a constant of that execution. In a materialized view or a column default it is still `now()` |
| `RESET ALL` in a block cleared `READ ONLY` and `REPEATABLE READ` | The modes were ordinary local settings, or followed their defaults | `BEGIN` fixes them, and `RESET ALL` keeps them |
| A binary `oid` parameter of 2^31 or more was negative (part of WRONG-13) | It was read as `integer` | It is read as an unsigned number, of type `bigint` |

**Cost.** A statement with `statement_timestamp()` is planned for each execution.

**Tests.** `reproductions/clients/statement_timestamp_is_constant_in_block.py`; `JdbcClientTest.blockKeepsItsModesWhenSettingsAreReset`; `check_psycopg.py`.
