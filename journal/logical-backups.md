# Logical backups

**Problem.** A backup must be consistent under writes, and restore into a cluster of another size.

**Options.** None was benchmarked; they were compared by what can go wrong.

- *Copy the checkpoints and the log.* This keeps views whose input has expired, but must pin one
  checkpoint per view, and the log from the oldest of them, for the whole backup. It also ties the
  backup to the operators' state layout.
- *One `COPY ... TO` per table in a transaction.* Each table pins its offsets at its first use, so the
  tables would be from different instants. A result must also fit in the frontend's memory.
- *Stream the catalog and the log's column batches from a frontend.* The log leader already returns
  all partitions' offsets in one linearizable read, so no message between nodes changes.

**Choice.** The third. Views are saved as SQL and planned again, so a backup does not depend on plan
nodes. A committed epoch records where its view began to read each partition; if that is below the
retained start, the view cannot be proven rebuildable, and the backup is refused without an option.

**Details.**

- A restore creates tables without retention, and sets it after the views have caught up. Otherwise a
  short retention could remove rows before the views exist.
- Retention can overtake a slow backup. Continuing at the new start would leave a gap, so the command
  truncates its file and the partition starts again. The first test of this never reached that code:
  removed rows stay readable for one more round of retention.
- Write ids and Kafka positions are the log's named producers. Read in a second request, they would
  not match the rows under writes, and a retry could be dropped. The first version therefore omitted
  them, which duplicated retried writes and lost rows that Kafka had expired. One request now returns
  offsets and producers from the same applied state.
- A restore records each producer with a statement that has no rows, so the log's format is unchanged.
- A Kafka reader starts as soon as its table is in the catalog, and would read from offset 0 while
  the rows are loaded. A restore creates a plain table, and attaches the source at its end.
