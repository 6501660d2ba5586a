# Verifying a sink's target

## Problem

Each check of a sink listed the harmful cases that it knew, and testers found others: a lost suffix of a partition, a skipped update, a NULL key. A sink should continue
only on evidence that its target has what it delivered. [LOSS-820](loss-820-kafka-sink-misses-lost-records.md) has the design for Kafka.

## PostgreSQL

| Option | Assessment |
|---|---|
| `RETURNING` of each statement | Misses `AFTER` triggers and other programs |
| A trigger that refuses other writers | Needs the table's owner, and changes the user's schema |
| `xmin`, or the statistics' counters | Other programs may write the other columns, and `VACUUM FULL` or a restore changes both |
| Comparing the table with the view | Needs the view at the delivered epoch, which can be hours old |
| **A sum of row hashes in the progress row** | Chosen. It follows from the changes alone, and one statement reads it and the table in one snapshot |

The server hashes the staged rows, which have the table's types, so the sink needs no model of its conversions. The replaced rows are hashed in the table.

The hash is over a row's text, which a change of type can alter, and widening a column is the remedy for a refused value. The checksum therefore names its types. After a change, the sink
casts the table back to them, checks the old checksum and that the casts lose nothing, and stores a new one.

**What failed (PROMISE-941, found by a tester).** The first version normalized the texts of three types instead, and so stopped for good after `date` became `timestamp`, or an array was widened.
It also staged the old rows of updates, whose text need not be what a cast has left in the table, as for `real` in `double precision`.

A scan takes at most a twentieth of the time. Until it ends, a reader can see another program's write; no check outside that program's transaction can prevent that.

## Cost

CPU time on a machine that other jobs saturated, in one run of three rounds per version. Throughput was not measured.

| Work | `4c728174` | Verifying every epoch | Chosen |
|---|---|---|---|
| PostgreSQL's backend, µs per update: epochs of 10,000 in 200,000 rows of three columns, without the background scans | 6.0, 5.0, 5.4 | 18.2, 17.0, 15.8 | 11.8, 11.2, 11.2 |
| Kafka, ms per epoch of one record in six partitions: frontend, with the `UPDATE` and `FLUSH` | 17, 20, 16 | | 17, 16, 16 |
| The same, broker | 15, 14, 14 | | 14, 13, 12 |

A table without triggers, rules and partitions stores what a statement says, so its rows are read back only if a row count differs or a key has a NULL. A table with a
foreign key has triggers, and pays the middle column. The rest of the cost is the hashes of the staged and the replaced rows, so a PostgreSQL sink that its backend limits has about half of its former rate.
