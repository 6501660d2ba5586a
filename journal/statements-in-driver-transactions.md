# DDL, UPDATE and DELETE in a driver's transaction

## Problem

psycopg by default, and pgJDBC without autocommit, send `BEGIN` before the first statement. The log
commits one statement at a time and cannot undo it, so `CREATE TABLE` and `UPDATE` failed with `25001`
in the first script that a user wrote.

## Options

1. Execute at once, and make `ROLLBACK` fail. A client that disconnects or crashes before `COMMIT` would
   still have written. Rejected without building it.
2. Defer to `COMMIT`, and count the rows in the frontend. The count could be stale, and applications use
   it for optimistic locking.
3. Defer to `COMMIT`, with a dry run on the log server. `COMMIT` carries the reported count, and the
   server refuses with `40001` if it would now differ.

## Choice

Option 3. The transaction is equivalent to its statement running at `COMMIT`, which is why no statement
may follow it. It costs two log appends instead of one. A sequence of such statements would need the dry
run to repeat all earlier ones, which is quadratic, or per-transaction state on the log server.

The first version used the ordinary serialization failure. The log client retries class `40`, so the
conflict came back after 30 seconds as `40003`. `SqlState.WRITE_CONFLICT` has the same code and is not retried.
