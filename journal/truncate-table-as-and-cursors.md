# TRUNCATE, CREATE TABLE AS and cursors

**Problem.** dbt sends `TRUNCATE` for a repeated seed and `CREATE TABLE AS` for a table model. `postgres_fdw` and psycopg's named cursors send `DECLARE`. All gave `0A000`.

## TRUNCATE of a stream

A table with a primary key runs a `DELETE`. A seed has no key, and the plans on a stream cannot retract rows.

| Option | Verdict |
|---|---|
| Refuse it | Leaves dbt's main use failing |
| Advance the start offsets, as retention does | The views would keep the removed rows: a wrong answer |
| Stage an empty table in its place, and replace the views | Chosen. `ViewReplacement` takes the table as its root, and the transaction's publication does the rest. Rollback, savepoints and writes in the same block need no new code |

A repeated `TRUNCATE` would remove other sessions' rows, and an id covers no definition, so it refuses a write id.

### The old table's write ids

At first the new table had none, so the retry of an earlier write was stored again. So were that query's writes to other tables, whose derived ids contain the first table's id.

| Option | Verdict |
|---|---|
| Copy the ids after the publication | A retry can come first, and the log can have dropped them |
| Fence the old table, copy, publish | A frontend that fails after the fence leaves the table unwritable |
| Copy before the publication, and let later writers record their ids in both tables | Chosen (`TruncatedWriteIds`). Each write already reads the catalog before it is acknowledged, and finds the new table there by `Table.originId`, from which derived ids are now made |

The copy follows the transaction's own writes. Otherwise the retry of `TRUNCATE t; SET termflow.write_id = ...; INSERT ...` would empty the table and skip the insert.
A write that races the publication still reports `40003`, and its retry can be stored in the new table.

Comparisons with PostgreSQL found two more bugs. The commit reverted a concurrent change of retention or partitions, and is now a conflict. A view such as `100 / count(*)`
made every reload fail, because it was checked on the empty table; the new rows are now stored first, so a row on which a view fails refuses the load.

## CREATE TABLE AS

The statement always stages the table and buffers the rows, also when it is alone, so a failing query leaves no table.

The binder derives precisions that PostgreSQL does not have: `1.5` is `numeric(2, 1)`. As a column's type, that would round or refuse later rows. So a precision
is kept only for a table's column and for a cast in the outer select list. PostgreSQL also keeps that of a cast in a subquery or view; here that column is unconstrained.
The first rule saw only the plan, in which `price::numeric` and a SQL function's result are the column itself, and covered only `numeric`. The binder now marks such columns, and the rule covers every type.

A statement that wrote nothing (`WITH NO DATA`, or skipped by `IF NOT EXISTS`) consumed the write id, so a retry repeated the query's later writes. The first is no longer a write, and the second refuses an id.

## Cursors

A cursor holds the `Result` of its query, as a suspended portal does. Making it a `Portal` was rejected, because `FETCH` has its own formats and tag, and a portal
cannot outlive its transaction. A batch can run its statements again after a conflict or a speculation, which would fetch twice, so a cursor statement is not repeatable.

## Unfinished or untested

- A cursor and a protocol portal can have the same name, `Execute` does not accept a cursor's name, and `pg_cursors` is missing.
- No test covers a fault during the commit of a `TRUNCATE`, `TRUNCATE` of a very large table with a key, or dbt itself.
