# Changing definitions on a running cluster

## Problem

A view could only be dropped and created again, with everything that depended on it, and a table's
columns were fixed. Creating a view again after retention had run gave a different sum without a notice.

Each choice below was made by reasoning; the rejected options were not built.

## Replacing a view

| Option | Verdict |
|---|---|
| Keep the view's id, and change its plan in a new term | One id would need two running terms, and a dependent would take the difference of two epochs with different columns. Both break rules that fencing relies on |
| Run copies of the view and of its dependents, and exchange names | Chosen. Workers do not know about it. It costs a rebuild of every dependent |

The old view keeps committing until the exchange, so it can be slightly ahead of its replacement.
Exchanging only when every replacement is ahead might never happen with many dependents, and stopping the
old views first needs a way to resume them after a failure. Instead the exchange records the old view's
last epoch, and a reader waits until the new view has reached it. Clients see that epoch's number added to
the new view's numbers.

## Columns

Stored rows are never rewritten. A dropped column keeps its position, so no plan changes. A reader sends
the values of added columns with its fetch, and the log pads older blocks, so the log needs no copy of
the catalog. A write that was bound before `ADD COLUMN` is extended by the log leader instead of refused.

Plain views are bound again at each use, and all views at a restore, so a rename would break their text.
Rewriting text needs a printer for the whole syntax tree. A view instead records what the names of a
changed input meant. The same record tells whether a view uses a column: bind it with and without that
column, and compare. Looking only at scanned columns would miss plain views, and only at errors would
miss `NATURAL JOIN`.

## Indexes

A hidden dependent view would be an epoch behind its input, so two queries on one view could go back in
time. The index is instead a table of (hash, row id) beside the result, to which entries are only added.
One copy then serves every retained epoch, and the query's own filter discards outdated entries.

## Measurements

One run on 4 cores of a shared machine with a load of about 35: 1 million groups, 2 workers, psycopg.

| Operation | Result |
|---|---|
| Lookup by key, median of 40 | 4.9 ms |
| Lookup by another column, without and with an index | 44 ms, 4.4 ms |
| The lookup that builds the index | 299 ms |
| The index's size | 57 bytes per row |
| `ADD COLUMN` | 11 ms |
| `sum` of an added column, and of a stored one; best of 3 | 42 ms, 35 ms |
| Three replacements | 0.85, 1.46 and 0.77 s |
| The slowest concurrent read during each | 0.14, 0.57 and 0.10 s |

The 0.57 s is probably a read in flight at the exchange, which tries the dropped view for 0.5 s before it
is bound again. That was measured before the change below.

## Pinned epochs

A transaction that had pinned the old view failed with 40001 at once. Running the old view for 30 s more
would double its cost for that time. Workers keep a removed view's chunks for the pin time anyway, so the
transaction now binds its queries to the definitions that it pinned. The first attempt changed only the
frontend, and failed after a worker's restart: loading a checkpoint needs the view's plan, which the
coordinator now retains.
