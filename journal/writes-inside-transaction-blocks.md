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

## Later: several statements in one block

One deferred statement per block failed with default drivers: `executemany` of an upsert, and
`pandas.to_sql`, which drops, creates and fills a table in one block.

- Writes to one keyed table now travel as one sequence. The log leader applies each step for the next to
  see, reverts them all, and logs the net change. Holding a session's changes on the leader instead would
  avoid repeated dry runs, but that state would need locks and would not survive a change of leader.
- A dry run repeats the whole sequence, so its cost is quadratic and their total work is limited. An
  unconditional upsert needs no dry run, because it affects exactly its own rows.
- A new table is filled under a reserved name, and one catalog change then drops the old table and renames
  the new one. Running the statements in order at `COMMIT` was simpler, but a duplicate key would have left
  the old table dropped.
