# PROMISE-5: SQLAlchemy 2.1 could not reflect, and large flushes failed

An independent tester of the clients found the second, and reproduced the first from the project's records.

| Symptom | Cause | Fix |
|---|---|---|
| Reflection, `read_sql_table` and `to_sql(if_exists='replace')` failed | Version 2.1 also queries `pg_am`, `pg_opclass`, `pg_inherits` and `pg_tablespace` | Rules for those three queries |
| A flush of over 1,000 updates by primary key took quadratic time, and then failed with `54000` | SQLAlchemy casts each parameter. The cast was not folded, so neither the frontend nor the log found the key. Any plain `INSERT` in the block had the same effect | Constants in the filter are folded. The frontend uses the log's `KeyLookup`, and a dry run selects the earlier statements' rows by key, also among inserts and unrestricted statements |

**Cost.** The key index of a block; see [WRONG-17](wrong-17-savepoints.md).

**Tests.** `pandas_read_sql_table_fails.py` and `keyed_update_batch_exceeds_limit.py` in `reproductions/clients/`;
`TransactionTest.blockHasNoLimitOnUpdatesByKeyAmongOtherWrites`.
