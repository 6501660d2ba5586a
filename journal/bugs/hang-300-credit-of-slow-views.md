# HANG-300: slow views keep the credit that a fast view needs for a large row

Open. It is what [byte credits](../byte-credits.md) leave of [HANG-44](hang-44-input-of-same-table.md).

**Symptom.** On a worker of 256 MB, 36 views have a long match on one value of 3 MB. A view with a short match on the same row waits until long matches end.
By the pool's rules, the same holds for other large rows of that table once overdrafts total an eighth of the pool, and for other relations at a quarter.

**Cause.** Whether a row is slow is unknown before its evaluation, and credit cannot be revoked: the operators and the evaluation's thread reference the batch.

**Options, none built.**

| Option | Objection |
|---|---|
| Reset the task that has held credit longest, and admit it again only to a part of the pool | The view loses its epoch, and the knowledge that it is slow must follow it to any worker |
| Share one copy of a row among the tasks | All views would be admitted, and the values that they derive from it have no credit ([CRASH-11](crash-11-queued-evaluations.md)) |

**Test.** `test_slow_views_do_not_block_light_view_of_same_row` in `tests/memory/test_credit_isolation.py`.
