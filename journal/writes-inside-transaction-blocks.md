# Writes inside transaction blocks

## Problem

The log makes one statement on one partition atomic, and nothing more. psycopg sends `BEGIN` before the
first statement by default, and so does pgJDBC with autocommit off. Readers need the block, because it pins
epochs. A write inside it must not survive `ROLLBACK`.

## Options

None of these was measured; they differ in correctness.

| Option | Result |
|---|---|
| Write at once and accept `ROLLBACK` | `ROLLBACK` reports success while the rows stay. Rejected. |
| Refuse every write in a block | Correct, but a default psycopg connection cannot load data. |
| Two-phase commit across partitions | Every view would have to place its barriers between transactions of several partitions, which couples its sources. No guarantee needs it. |
| Buffer appends to one table until `COMMIT` | One mutation, so atomic and idempotent as any other. A batch of single-row `INSERT`s also becomes one durable write. |

## Choice

The last. `UPDATE`, `DELETE` and `ON CONFLICT` are refused in a block: their command tag needs a row count
that only the log's leader knows, by executing them. DDL is refused too.

PostgreSQL also treats a multi-statement query, and a pipeline up to `Sync`, as one transaction. Doing so
would refuse every schema script, so there each statement commits by itself.

A write consumes `termflow.write_id` also when it fails. Keeping the id after a retryable failure looked
helpful, but if the failed write had taken effect, the log would treat the client's next, different write
as a repetition and drop it.
