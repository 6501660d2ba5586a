# Sinks and stored changes

## Problem

A result could leave the cluster only through a subscriber that the user wrote. A subscriber can be away for 120 seconds, because
each retained epoch keeps the view's checkpoint deltas on three workers, including the sweep that rewrites unchanged rows. An hour of
that costs disk in proportion to the view's state. A sink must survive an hour without omitting a short-lived row, and must not delay its view.

## Where the changes wait

| Option | Why not, or why |
|---|---|
| A longer history of checkpoints | Disk follows the state, and each old epoch costs a load of two checkpoints |
| A section of result changes in each chunk | Puts the sink into the barrier, and ties it to the layout of chunks, which was changing |
| Files on the sink's frontend | Lost with that machine; frontends have no durable state |
| **A hidden table of the log servers** | Replication, retention, moves between groups, and a write that is conditional on the previous one exist already |

So a task has two threads. The recorder reads committed epochs as a subscriber does, and appends their net changes to a change log. The
delivery copies that log to the target. The coordinator keeps only the epochs that are not recorded, about a second of them.

Each sink has its own change log, and `retain_changes` has one more of the same format. One log per view would save disk and reads when a
view has many sinks. It needs a separate store for each snapshot, and one sink's duplicate keys or dead target would decide what the others
keep. It was not built.

The snapshot goes through the log too. Workers return rows in no stable order, so only a stored snapshot can be continued in a second transaction without
repeating rows. It costs the result's size on disk until it is delivered.

Unrecorded epochs expire by count and not by age: with an age, a cluster that is stopped overnight would lose them at its first commit.

## Where the progress is

A progress topic needs a scan at each start, and an open transaction of any other sink hides its end. The offset metadata of a consumer group is
written in the same transaction, is read with one request that waits for pending markers, and needs no topic. Its cost is the group's expiry
after 7 days without a commit; the sink commits at least once a minute, and stops if the progress is gone.

A term alone does not identify a cluster's history: a copy of the directories reaches the same terms and offsets with other rows. Each frame therefore has
the random id of its recorder, and the progress repeats that of the last delivered frame.

## Keys

Refusing a key that the plan cannot prove would refuse `SELECT id, ... FROM events`. Trusting it would delete a row in the target when its duplicate
is deleted. The recorder counts such keys in memory. The first version kept every epoch since the last valid one while a duplicate lasted, so a stop
ended in a loss after 10,000 epochs, and filled the workers' disks until then. It now keeps only that one epoch.

## What failed

- The coordinator refused an old term with `40001`. Its clients take that class for a lost leader and close their shared connection, so a dropped sink
  blocked every statement of its frontend for 30 seconds.
- The undo log kept no more old rows than the result has. At 500,000 changes/s on a million rows that is two seconds, after which each epoch took
  about 3 s from two checkpoints, and the sink never caught up. Barriers now name the oldest unrecorded epoch, and a task keeps those in up to
  a quarter of its worker's budget. Beyond that the slow path remains. Applying the next epoch's chunks to a loaded result would remove it.
- A read of changes gave up on the owner after 800 ms. On a busy worker that chose the slow path, which made the worker busier.
- Memory was accounted for after its use. Thirty sinks then ended a frontend of 256 MB. Large reads now need one of two permits, and producers flush at a reserved window.
- An epoch above the memory was read in one pass per share. With 600,000 updated rows and a frontend of 200 MB, that did not finish in 120 s. It is now read once, and spilled by key.
- A sink without a snapshot started at its publication, after the writes of its own query, and omitted them.
- SQL's NULL and JSON's `null` in a `jsonb` key had the same record key.

## Rate

One run each, on 4 cores that the broker, the load and other jobs shared: 200,000 changes/s were 319 ms behind at p99, and 500,000 were sustained but 1,924 ms behind
(p50 567 ms), so the target of 0.5 s is missed there. A second run, with fewer other jobs, had p50 307 ms and p99 518 ms. While the first run's load rose, the sink was up to 29 s behind, and caught up; the cause was not isolated.
At 500,000/s the delivery took 57% of a core, about 1.1 µs per record, and the recorder 31%. The two run one after the other for each epoch. Delivering an epoch's
first frames while its last are recorded, and encoding on a second thread, would shorten that.
