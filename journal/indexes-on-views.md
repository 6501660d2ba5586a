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

## Wrong guesses

- The key order counted in `state_limit`, so one `ORDER BY` of a reader could suspend a view (`test_key_order_does_not_count_in_state_limit`).
- The range of a `LIKE` prefix was first derived on the worker, which never sees a `LIKE`, because it is not cheap enough to push. The planner now derives the comparisons.
- Lookups seemed to need a batch message per worker. `OutputBuffer` already sends all frames of a loop's turn in one system call.

## Not done

- The build inserts row by row. A sort would be faster, above all for a spilled index.
- Keys are not compressed: two indexes on 128-byte keys made a view of 500,000 rows four times as large.
- A pinned epoch that has left the task is loaded from its checkpoint without indexes.
