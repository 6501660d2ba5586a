# WRONG-705: four statements reported another outcome than they had

A tester of the clients found them.

| Symptom | Cause | Fix |
|---|---|---|
| In autocommit mode, `REPEATABLE READ` lost updates of an upsert that read its table | Only blocks checked the level | `RepeatableReads` refuses it with `25001` |
| A terminated session reported `57P01` for a stored row | The termination preceded the `Sync` that acknowledges the commit | That `Sync` is served first |
| `termflow.last_write` was the position in an earlier table | Each table's commit set it, and new tables commit first | Only the table of the latest statement sets it |
| A canceled `CREATE OR REPLACE` of an unchanged view reported `57014`, and kept its options | The wait for a new parallelism follows the other options | It reports `40003`, as `ALTER` does |

**Tests.** `tests/transactions/test_outcomes.py`; `test_last_write_is_the_position_in_a_new_table`.
