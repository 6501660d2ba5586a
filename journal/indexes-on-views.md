# Ordered indexes on views

## Problem

On 10 million rows and 10 cores, a range of 100 keys ran 26 times per second, the top 100 ran 8 times, and a join for one key 5 times.
PostgreSQL does each over 40,000 times. `CREATE INDEX` made a hash index, which the first lookup built while it waited, again after each reset.

## Options

Only the third was built; the others were rejected on paper.

| Option | Why |
|---|---|
| A tree of row ids at one version, compared through the table | Every comparison is a cache miss, or the evaluation of a computed column. While an epoch waits for its commit, every read must also check all of its changed rows |
| Entries with a first and a last version | Subscribers retain up to 2,048 epochs, so a read of a queue's head would pass up to a table's worth of dead entries |
| **A multiset of (key, row id) for two versions** | An epoch adds its new keys, and removes the keys that the previous epoch replaced. Any other version adds its changed rows from the undo log, which also covers a rollback, a standby that skips epochs, and an index that is younger than the reader's epoch |
| Sorted runs, merged in the background | Sequential I/O when spilled, but a top-N merges all runs and their tombstones |

- **The index only proposes rows.** The scan's filter and the frontend's sort still run. So a key can be truncated at 128 bytes, and a bound can be rounded outward.
- **Keys are bytes in the SQL order.** The length of an integer is in its marker byte, so most keys are one word. A node pads its keys to its longest one, and needs no slot directory.
- **Nothing waits for a build** but `CREATE INDEX`. A job beside the task builds, and reads scan until it has finished.
- **Barriers and standby announcements carry the indexes.** The key order is not in the catalog, so the frontend requests it from the view's workers once per epoch in which it is used.
- **Joins restrict sources, not operators.** `KeyFlows` traces the join keys to the scans, and the frontend adds the keys that it has read as an `IN` list. That works for every join kind and below aggregates.

## What each change gained

From profiles of 1 million rows on a busy machine, so as shares of a process and not as rates.

| Change | Before | After |
|---|---|---|
| `SmallJoins` instead of a program for inputs of one batch | Creating and running the program was 34 of the 49 points of the connection threads | Not among the frames over 4%. A join costs a frontend 1.8 times a lookup |
| Loading all cache lines of a node before its binary search | Updates of two indexes: 56 ms per second on one of two tasks, at 20,000 changes/s | 33 ms; the machine's load differed, so this is weak evidence |
| Comparing an entry with its row's key only if the row has changed, and filtering once | Three reads of a sum cast to `bigint` before the output's; 56% of a worker in `readColumn` | One before the output's. Not timed by itself |

## Measurements

Servers and 32 clients on 10 cores, with two other such runs on the same 32-core machine; 4 workers, 3 coordinators, 20,000 changes/s, and PostgreSQL 15 with indexed tables.
Each figure is one run of 3 or 4 s, in thousands of reads per second. The machine was slower than the one of the first paragraph, where PostgreSQL did 128,000 lookups/s.

| Read | pgbench, 10 million rows | PostgreSQL | pgbench, 100,000 rows | PostgreSQL | pgJDBC, 10 million rows | PostgreSQL |
|---|---|---|---|---|---|---|
| By key | 15.7 | 78.7 | 15.2 | 86.5 | 14.2 | 102.2 |
| By another column, 10 rows | 13.1 | 81.0 | 9.1 | 75.6 | 14.0 | 85.6 |
| A range of 100 | 11.4 | 33.9 | 10.5 | 30.0 | 12.3 | 41.5 |
| A page of 100 | 8.6 | 38.0 | 9.6 | 36.0 | 9.1 | 50.7 |
| The top 100, same text | 22.7 | 33.7 | 24.5 | 39.9 | | |
| The top 100 below a bound | 7.9 | 29.2 | 6.0 | 31.5 | 7.9 | 25.2 |
| A join for one key | 17.8 | 56.5 | 18.4 | 77.8 | 12.0 | 87.7 |
| A join of the top 20 (pgJDBC: 100) | 8.6 | 34.4 | 8.1 | 21.9 | 3.5 | 11.3 |

One psycopg connection took 0.9 to 1.6 ms for a lookup, a range, a top 100 or a join at both sizes, and 0.3 to 0.6 ms on PostgreSQL.

**Cost.** Two indexes on 10 million rows took 1.6 and 2.8 s to build (PostgreSQL: 2.1 and 3.5 s), and added 359 MiB to 977 MiB, or 19 bytes per entry.
The workers used 0.25 cores before and 0.32 after: 3.5 µs per change, with the standbys, and one index's column changing each time.

**Kills.** With 4 million rows and seven kills 12 s apart, no read failed or was wrong. The longest read took 14 to 112 ms in six of them, and 4.2 s in one.
A [later run](optimistic-reads.md#the-kill-that-delayed-indexed-reads-by-42-s) repeated it with a standby that had not yet built its index, so that 32 clients scanned.

**The lookup path.** Thousands of lookups per second in 1 million rows:

| Frontend | 32 clients, twice | 256 clients | 1 client |
|---|---|---|---|
| One loop | 9.7, 12.6 | 22.4 | 1.0 |
| Two more loops for rows (chosen) | 10.5, 13.5 | 28.8 | 1.3 |
| The same, without the 1 ms interval between confirmations | 11.4, 13.3 | 28.5 | 1.3 |

The interval rarely applies, so it stays as the coordinator's protection. Four of the ten cores are idle at 32 clients, and a cached result, which needs no worker, reaches only 23,000 per second.
So the limit is the latency of the confirmation: a read waits for the round in flight and then for its own, and each round passes through several threads of three coordinators.

## Wrong guesses

- The key order counted in `state_limit`, so one `ORDER BY` of a reader could suspend a view (`test_key_order_does_not_count_in_state_limit`).
- The range of a `LIKE` prefix was first derived on the worker, which never sees a `LIKE`, because it is not cheap enough to push. The planner now derives the comparisons.
- Lookups seemed to need a batch message per worker. `OutputBuffer` already sends all frames of a loop's turn in one system call.

## Not done

- Confirming with fewer thread switches. Reads [now overlap](optimistic-reads.md) with their confirmation.
- The build inserts row by row. A sort would be faster, above all for a spilled index.
- Keys are not compressed: two indexes on 128-byte keys made a view of 500,000 rows four times as large.
- A pinned epoch that has left the task is loaded from its checkpoint without indexes.

## The key order at the full load

On 400 workers, the reference load had become worse than in `9ed61b1f`: `vehicle_position_all0` fell 40 s behind. Its readers ask for the first 100 vehicles, which
builds the key order, and each epoch then encoded the old and the new key of nearly all 200,000 rows, on the task and again on its standby, only to find them equal.
Workers run without the optimizing compiler at that density, which makes such loops by row far slower.

The undo log now marks the rows that were inserted or deleted, and an index on key columns visits only those. With 39 of the reference views, 1 million events/s and that compiler setting, in one run each:

| | `9ed61b1f` | Before | After |
|---|---|---|---|
| Busy cores of `vehicle_position_all0` | 0.271 | 0.407 | 0.275 |
| Of all 39 views | 1.09 | 1.25 | 0.96 |

The list of deleted keys that lookups use was rejected for this, because a row without a hash index is not on it.
Reasoning about hidden rows also found [WRONG-400](bugs/wrong-400-index-after-rollback.md).
