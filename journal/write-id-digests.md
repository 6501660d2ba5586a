# A write id identifies one request

**Problem.** The log compared only the producer and the sequence. A client that reused an id, such as a loader whose counter
restarted, was told `INSERT 0 1` and lost its rows. The id also covered only one statement, so the retry of
`SET termflow.write_id = ...; INSERT ...; INSERT ...` stored the second row again.

## What the digest covers

| Option | Result |
|---|---|
| The encoded rows, in the log | Rejected: `now()`, `gen_random_uuid()` and `INSERT ... SELECT` give a retry other rows |
| The syntax tree | Rejected: the log stores the digest, and the tree changes between releases |
| The raw protocol messages | Rejected: pgJDBC and psycopg switch a parameter between text and binary, and split `COPY` data anywhere |
| The statement's text, the parsed parameters, and the `COPY` bytes | Chosen |

The checksum is CRC-32 and CRC-32C side by side. Both are JDK intrinsics, and their polynomials are coprime, so together they
are a 64-bit CRC. It need not resist forgery, because a forger can write to the table anyway.

**Cost.** Both CRCs together take 20 to 22 GB/s on one core, which is 2.5 ns for a CSV row of 52 bytes. The frontend spends about 400 ns on such a
row. Five alternating runs of 4 million rows, on four cores of a busy machine, took 343 to 453 ns of frontend CPU per row with an id, and
330 to 475 ns without one, so the difference is below the noise.

## The later writes of a query

Writes to the id's table share its log entry, so the digest covers them. Writes to other tables, and those after a `FLUSH`, are
other entries. Giving them the client's id was rejected: ids belong to a table, so the producer can have any sequence there.
`WriteIdScope` derives a producer name from the id, its table's id and the number of earlier writes to the target table. The table's name would not do: a job that
recreates its table and loads it with a fixed id would lose the row that it adds to another table.
That holds only if the table is created by another query. A batch that creates its own first table gives it a new id in each attempt, and its retry
duplicated the later writes; such a table is identified by its name. An early commit that depends on the catalog, as for the read of a view from
`CREATE ... IF NOT EXISTS`, can be missing in the retry, so counting all early commits duplicated writes too. Parts are now counted per table.
Such a commit marks its writes as incomplete, so that a retry which divides one table's writes differently is refused.

Refusing every query whose later writes differ from the original's would be simpler. But [LOSS-28](bugs/loss-28-write-after-repeat.md)
made such queries work, and working batches must keep working. The log therefore stores two values, for the first statement and for all.
If only the first matches, the others are new writes. That is refused where the result could be wrong: after a read or a reported count that
assumed a repeat, and if a limit has split an attempt, since the other attempt can be split elsewhere.

**Tests.** `tests/write_ids/`: 34 of its first 38 cases fail with `9ed61b1f`; the other four check what must keep working.
`DiskFormatTest` repeats ids that earlier releases stored without a digest.

## What the first digests missed

An independent tester lost rows in two more ways, both through tables that the batch creates and that therefore have no stored id.

- `CREATE TABLE staging; INSERT INTO staging ...; INSERT INTO events TABLE staging` with other rows and the same id skipped the second write, whose text was equal.
  Its digest now includes the writes to the batch's new tables. A digest in the derived producer's name would have added a producer to the log for each load.
- The repeat of a block skips all of its tables and definitions, but compared only the first table's writes. The digest now covers the others too.

A restore also gave the derived producers of all dropped tables one name, and failed on their sequences. It now omits them.
`tests/write_ids/test_reuse_with_new_tables.py` and `tests/backup/test_derived_write_ids.py` show the three.
