# Kafka positions are producer sequences of the log

## Problem

Each Kafka record must count once, although its reader, the log's leader or the broker can fail at
any point, and a frozen reader can resume after another has taken over.

## Where to store the position

| Option | Assessment |
|---|---|
| Each view reads Kafka and checkpoints its offsets | Not built: 300 views would parse every record 300 times, and workers would load the Kafka client. |
| Kafka's consumer groups | Not built: an offset commit is not atomic with the append to the log. |
| A plain `write_id` whose sequence is the next offset | Wrong. Two readers at offset 10 cut their batches differently, one to 15 and one to 20. The second has the higher sequence, so it is accepted, and offsets 10 to 14 are stored twice. |
| The same, conditional on the previous sequence | Chosen. The log's disk format is unchanged; only the leader's check is new. |

The condition makes ownership a matter of efficiency only. There are no leases and no replicated
assignment: each frontend derives its share from the list of live frontends, and keeps reading while
the coordinator is unreachable. After any failure a reader discards its buffers and starts again
from the stored positions, so there is one recovery path.

The position is the consumer's next offset and not the last record's offset plus 1. Otherwise a tail
of aborted transactions would later be reported as a gap. The producer's name contains the topic's
id, so a topic that is created again is a new stream and does not continue at the old offset.

## Where to store errors

They go to one more partition of the table's log (one per log group; see log-groups.md), with their own columns. They are then replicated,
expired and dropped with the table, and the log needs no new storage.

One statement writes one partition, so a batch's rows and errors cannot commit together.

- Advancing the one position through alternating runs of good and bad records is atomic, but costs
  two syncs per bad record.
- Chosen: errors have their own producer and are written first. Parsing is deterministic, so a
  reader that repeats a range skips the errors below that producer's sequence.
- A gap cannot use that producer. An error at offset 100 may be stored while the position is 50; if
  Kafka then deletes up to 80, the gap would look already reported. So a gap's report is written by
  the rows' producer, atomically with the jump of the position.

## Secrets

Options in SQL would reach the catalog, backups, client logs and syntax errors, so SQL names only a
file. The file also names the brokers; otherwise a statement could send its password to any server.
Kafka's JAAS parser quotes the token at which it fails, which can be part of a password, so such
messages are replaced, and the client's own logging is off.

## Known limits

- A topic that is deleted, created again and filled beyond the old position between two metadata
  requests, 2 s apart, could have records stored under both ids.
- The position had no leader epoch; see [loss-16-kafka-truncation.md](bugs/loss-16-kafka-truncation.md).
