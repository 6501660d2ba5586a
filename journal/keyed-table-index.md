# The index of a table with a primary key

## Problem

Only the log's leader had an index, of boxed `Value[]` rows under a `TreeMap` of pages. At 20 million keys, on 10 cores:

| | Termflow | PostgreSQL |
|---|---|---|
| Upserts of 1,000 scattered keys, rows/s | 21,300 | 338,000 |
| Reads by key per second; they scanned the log | 82 | 113,000 |
| First write after the loss of the leader, which built the index | 19.9 s | |

`SELECT * FROM t LIMIT 1` failed with `53200` from 3 million rows, and the page directory was outside the budget ([CRASH-14](bugs/crash-14-page-directory.md)).

## Structure

| Option | Verdict |
|---|---|
| A B+ tree of packed rows, with copy-on-write checkpoints | Chosen. A page has one layout in memory and on disk, so eviction encodes nothing |
| A log-structured merge tree | Not built. It suits tables far beyond the memory, but every upsert reads first, from several runs, and merging would add to the log's own compaction |
| A hash index | Bases, the Debezium merge and `LIMIT` need the key order |
| RocksDB | It does not run on the simulator's disk, and its memory is outside the budget |

Each slot of a page has 63 bits of an order-preserving encoding of the key, across its columns. A search of 50 million rows still has about ten
dependent cache misses, of 160 to 270 ns each, which alone would exceed the 2 µs that a row may take. `BatchSearch` runs 64 searches in step, without branches, so that their
misses overlap. Its first version only filled the cache for an ordinary search. The profile still had 21% in that search, which probed other entries, and 40% in the second
descent that applied the changes. Now each change keeps its leaf and entry as a hint, which one comparison verifies.

A statement has one sorted map of old and new rows. `ON CONFLICT` is evaluated for up to 8,192 conflicts at once, unless it can change a key.
The steps of a block share that map, where they used to change the index and revert it.

## The leader runs ahead

The alternative was one index of committed rows on all replicas, with an overlay on the leader. That searches the tree twice for each row, from two threads under one lock.
Instead the leader changes the tree at once, and keeps each statement's map until it commits. The old rows in those maps let a read omit
uncommitted statements without waiting for them, and let a leader that steps down revert them and go on as a follower.

A statement of over 64 KiB used to hold its table's queue while the followers synced its blocks. Now the next statement runs meanwhile, and only the
submissions are ordered. The first version reported a statement's own failure before that of its predecessor. `statementsBehindARefusedOneDoNotKeepItsChanges`
showed the flaw: a `DELETE` that matched 200 rows only because of a refused `UPDATE` failed with `53100`, instead of being retried.

## Checkpoints

Writing all changed pages under the lock would pause a large table for seconds. With a checksum of each child in its parent, no parent could be written
before its children. So an address has a random write id instead, which the page repeats under its own checksum. A checkpoint gives every changed page an address
in one pass, and the pages are written later, or just before they change.

A checkpoint must belong to this log. A table id and an offset do not show that: a copy of the cluster can have other rows at the same offsets, and block
boundaries and times differ between replicas. Each term therefore logs a random mark before its first statement on a table, and a checkpoint names the latest one.
This is Raft's log matching argument. The mark also tells the followers the key, which they had no way to know.

Under scattered writes every page changes, so a checkpoint is the whole index. A timer would write 8 KiB per upsert at low rates, on each replica. A checkpoint waits
instead until the logged rows outweigh the changed pages, or the table is idle. The price is a long replay after a restart under full load.

## Reads

The leader confirms its leadership once for a batch of reads, and returns rows with their offset, without evaluating an expression. A block that has pinned an
earlier offset subtracts the log's changes since then. A cursor over the whole index would need a snapshot that survives a failover. Instead `LIMIT` gets the first rows, and
only a query that asks for more scans the log at the same offset, less those rows.

## Results

`workloads/keyed/measure.py` with 50 million rows of six columns, on one otherwise idle machine with 32 cores and one disk. Termflow had three log servers of 8 GB and four
frontends; PostgreSQL 15 had no replica, and 8 GB of shared buffers. One run each, before the last two changes below.

| | Termflow | PostgreSQL | Target |
|---|---|---|---|
| Upserts of 1,000 scattered keys, 16 clients, rows/s | 280,000 | 97,000 | 500,000 |
| Single-row upserts, 200 clients | 11,000 | 19,900 | |
| Reads by key per second, 128 clients; 1 client | 38,400; 956 | 130,000; 5,219 | 50,000 |
| `SELECT * ... LIMIT 1`, with the start of psql | 0.06 s | 0.04 s | |
| First write after SIGKILL of the leader | 0.59 s | | 1.5 s |
| First write after a restart of all nodes, 12 million upserts after the checkpoint | 24 s | | |

The 43 s of upserts had no checkpoint and no compaction, so a longer run would be slower. The index took 2.3 GB, and each log server 6.4 GB. The leader executed statements 80% of the time, at 2.9 µs per row: 37% in the batched search, and 26% in applying the changes.
The guess that one thread would reach 2 µs was wrong. ZGC's heap had no huge pages on this kernel, so most cache misses probably miss the TLB too.

Each change by itself, as ns per upsert in `KeyedTable.executeStatement`, on 8 million rows and four cores of a busy machine:

| Version | `bigint` keys | Text keys with a common prefix |
|---|---|---|
| A batched search that only fills the cache | 3,690 to 4,510 | 9,580 to 10,190 |
| It resolves equal prefixes, and its positions are reused | 2,670 to 2,900 | 5,530 to 6,080 |
| The rows of 64 changes are loaded together just before their use | 2,350 to 2,820 | |
| The groups of a large tree are searched on several threads | 2,090 to 2,330 | |

## Not done

- Other reads still sum the log in the frontend, so `SELECT *` of a large table needs memory for it. Key ranges and `ORDER BY` on the key do not use the index.
- Text keys with a common prefix of 8 bytes or more get nothing from the slots' prefixes. Pages could store that prefix once.
- A restart under full load replays up to a quarter of the table, on cold pages. Loading those in parallel would shorten it without more checkpoints.
- Apart from the search, one thread executes a table's statements. Pages are not merged after deletions, only shrunk.
