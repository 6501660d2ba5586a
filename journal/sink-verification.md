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

The server hashes the staged rows, which have the table's types, so the sink needs no model of its conversions. The old rows of updates are staged too. Hashing them in the
table instead would make a foreign write permanent in the sum, although the sink has overwritten it.

The hash is over a row's text. Trailing zeros, padding and the zone of a timestamp are removed first, because widening a column is the remedy for a refused value, and must not stop the sink.

A scan takes at most a twentieth of the time. Until it ends, a reader can see another program's write; no check outside that program's transaction can prevent that.
