# A PostgreSQL source continues only on evidence

## Problem

The check of the catalog listed the harmful changes and accepted the rest. Testers found eight more in an hour, each with a table that was `RUNNING` and wrong.
It also stopped a table at a harmless `VACUUM FULL`, and every failover needed an operator.

## Decision

There are three outcomes. A table **stops** if its name, publication, columns or key no longer are those of its definition, because only an operator knows whether the views
still mean the same. It **continues** if `ExternalSchema.isContinuedBy` finds no difference. **Any other difference takes a new snapshot.** The task marks the table's position
in the log as outdated and leaves the table out of its commits, so this needed no new message or state, and also works before an upgrade is finalized.

## Evidence that avoids a snapshot

| Option | Assessment |
|---|---|
| Accept a new file node after a `TRUNCATE` in the stream | Wrong: the usual bulk load is `TRUNCATE; SET UNLOGGED; INSERT; SET LOGGED` in one transaction |
| Accept it if the TOAST table has kept its oid (chosen) | Every rewrite by `ALTER TABLE` swaps the TOAST tables, and `TRUNCATE`, `VACUUM FULL` and `CLUSTER` do not |
| Accept it if the publication names the table, and no column's row changed (chosen) | PostgreSQL refuses `SET UNLOGGED` for such a table |
| Infer `TRUNCATE` from consecutive file nodes of the table and its index | Not built. It depends on the order of allocations, and proves nothing about the commits before the truncation |
| A snapshot at each change of a column's `xmin` | Rejected, because `SET DEFAULT` and `GRANT` would copy the table. What it would find, exchanged names, shows in the column's position in the tuples |
| The oid of the key's index | `REINDEX CONCURRENTLY` changes it, so the constraint's oid is used |
| Trust a new enum label | Wrong: the catalog does not show whether it had another name when the stream's rows used it |
| A snapshot at each new label | Built first. It remains for enums within arrays and composites, whose values are not parsed |
| Compare each streamed value with the labels that the catalog had before its transaction (chosen) | Only a label that is used at once costs a snapshot |

## The server's history

Keeping the slot one commit behind would let every connection compare a transaction, but an idle publication would then retain the log forever. It is not needed:
a restored server has a restored slot, so the stream starts at the slot's position, and `HistoryCheck` compares whatever lies between that and the stored positions.
A slot beyond a commit proves that commit, because only a verified stream confirms. A snapshot has no transaction to compare, so one that is ahead of the stream
is taken again if the server has restarted.

## Transactions that are decoded and not visible

Waiting for visibility before confirming would deadlock a source that is itself the synchronous standby. The position is therefore stored and confirmed with the
invisible transaction ids, and only the commit waits.

## Wrong guesses

- The transient errors were first a list of SQLSTATEs alone. But pgJDBC has errors of its own for a connection that has ended, such as `55000`. Only the server's errors can be permanent.

## Cost

`tests/sources/test_rate.py` at 100,000 changes/s on 4 cores, alternating, three runs each:

| | Before | After |
|---|---|---|
| Age of the view's newest change, p50, ms | 199, 199, 201 | 198, 204, 195 |
| p99, ms | 352, 356, 359 | 361, 359, 349 |
| Frontend, cores | 0.66, 0.64, 0.66 | 0.62, 0.67, 0.65 |
| Snapshot of a million rows, s | 3.6, 3.4, 3.5 | 3.3, 3.2, 3.5 |

From a Python client on a busy machine, the catalog query of one commit took 42 ms for 100 tables of 10 columns, before and after. For one table it fell from 2.4 or more to 0.6 ms,
because its plan is now cached. The query of the types took 0.4 ms. [The manual](../docs/postgres-source.md#when-a-table-takes-a-new-snapshot) lists what costs a snapshot.
