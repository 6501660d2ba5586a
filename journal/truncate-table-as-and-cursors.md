# TRUNCATE, CREATE TABLE AS and cursors

**Problem.** dbt sends `TRUNCATE` for a repeated seed and `CREATE TABLE AS` for a table model. `postgres_fdw` and psycopg's named cursors send `DECLARE`. All gave `0A000`.

## TRUNCATE of a stream

A table with a primary key runs a `DELETE`. A seed has no key, and the plans on a stream cannot retract rows.

| Option | Verdict |
|---|---|
| Refuse it | Leaves dbt's main use failing |
| Advance the start offsets, as retention does | The views would keep the removed rows: a wrong answer |
| Stage an empty table in its place, and replace the views | Chosen. `ViewReplacement` takes the table as its root, and the transaction's publication does the rest. Rollback, savepoints and writes in the same block need no new code |

The new table has none of the old one's write ids. A repeated `TRUNCATE` could therefore not be recognized, and would remove other sessions' rows, so it refuses a write id.

## CREATE TABLE AS

The statement always stages the table and buffers the rows, also when it is alone, so a failing query leaves no table.

The binder derives precisions that PostgreSQL does not have: `1.5` is `numeric(2, 1)`. As a column's type, that would round or refuse later rows. So a precision
is kept only for a table's column and for a cast in the outer select list. PostgreSQL also keeps that of a cast in a subquery or view; here that column is unconstrained.

## Cursors

A cursor holds the `Result` of its query, as a suspended portal does. Making it a `Portal` was rejected, because `FETCH` has its own formats and tag, and a portal
cannot outlive its transaction. A batch can run its statements again after a conflict or a speculation, which would fetch twice, so a cursor statement is not repeatable.

## Unfinished or untested

- The write ids of a truncated stream could be copied to the new table, as a restore does.
- A cursor and a protocol portal can have the same name, `Execute` does not accept a cursor's name, and `pg_cursors` is missing.
- No test covers a fault during the commit of a `TRUNCATE`, `TRUNCATE` of a very large table with a key, or dbt itself.
