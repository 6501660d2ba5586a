# One commit across the tables of a PostgreSQL source

## Problem

With Kafka Connect and Debezium between PostgreSQL and Termflow, each table has its own topic. A view of two tables showed half of a
source transaction in 35 of 236 reads. A direct source has to end every epoch at one commit, across tables, tasks and views on views.

## Options

| Design | Assessment |
|---|---|
| One log entry for all tables of a transaction, with the tables in one log group | This was the plan. It was not built. A statement has at most 256 MiB and must fit a third of the log's heap, so large transactions, snapshots and `TRUNCATE` would each need a second mechanism. Groups could no longer move single partitions. And it would not be enough: tasks fetch their tables separately, so the coordinator must fix the ends anyway |
| Ordinary statements, and the tables' ends at a source commit in the coordinator (chosen) | The log is unchanged, and one mechanism hides every kind of partial state. It costs a coordinator entry per batch, and each reader of the log's end had to learn that the end is not the table's content: barriers, queries, `FLUSH`, retention and backups |

For views on views, the first idea was to list all of a source's tables in each epoch. A committed epoch may never lose a partition, which a dropped or stopped
table would require, and the size grows with tables times views. An epoch instead has one more offset, the commit's number. The existing search for matching
input epochs then works unchanged, also for inputs that share no table.

## Snapshots

A table that joins later could buffer its changes during its copy, or pause the stream. The first needs unbounded memory, and the second stops the other tables.
Instead the stream goes on without confirming, and is read again afterwards; each table skips what it has. Recovery from a crash needs that code anyway.

## Changes that send no message

`ALTER TYPE ... USING` with the same type, a column that is dropped and added again, and a table that leaves the publication and returns all produce an
identical relation message, or none. Each commit therefore compares the catalog with what the snapshot saw: column numbers, the `xmin` of each column together
with the table's file node, and the ids of the publication's rows. The check cannot tell where in the stream the change was, so the table stays at the
previous commit.

## Rate

At 100,000 updates/s on a million rows, the log's earlier index of keyed tables was the limit: 1.37 cores, 89,000 changes/s and a growing backlog. With the
paged index and the same source code, the log took 0.28 cores, and the p99 age of a view was 424 ms. Each figure is one run.

## Wrong guesses

- `FLUSH` hung on a view that joins a stopped table with a running view. Limiting the tables' offsets was not enough, because it also waited for the running view's epoch.
- A test expected a numeric of 51 digits to stop its table. Termflow stores it exactly; NaN is what it cannot store.
- Reading the slot through a raw `CopyDual` would show keepalive messages. But only pgJDBC's replication API removes the driver's one-second pause between
  checks of a socket without available bytes, so the stream uses that API, and a second connection finds a dead server.
- A view that only waited for the first epochs of its inputs was suspended whenever its source was stopped, which failed one restore in three.
- A transaction block pinned each table at its first use, so it could mix commits. It now pins the whole commit.
- The placeholder for an omitted TOAST value was NULL, but the log checks NOT NULL on the excluded row of an upsert too.
