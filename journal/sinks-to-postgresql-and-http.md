# Sinks to PostgreSQL and HTTP

The recorder, the change log and the assignment of tasks are those of the Kafka sink. A connector adds fencing, a transaction and a format.

## PostgreSQL

**Applying an epoch.** Three ways were considered; only the last was built, so none has comparative numbers.

| Option | Why not |
|---|---|
| Batches of `INSERT ... ON CONFLICT` | A key that the target's type makes equal to another, as in `char(n)` or `numeric(5)`, silently overwrites it. NULL keys never conflict |
| Arrays as parameters, with `unnest` | An explicit cast to `varchar(n)` truncates. All deletions must precede all insertions, so the epoch would be buffered on the frontend |
| `COPY` into a temporary table, then one `DELETE`, `UPDATE` and `INSERT` | Chosen |

The sink asks for old and new rows, which doubles its change log, so that it knows which keys are new. A new key is a plain `INSERT`, and the target's own unique index finds
merged keys. That replaces a table of safe type pairs.

The snapshot deletes only the keys that the view lacks. `DELETE` of everything would have cascaded through foreign keys, and `TRUNCATE` shows an empty table to older snapshots.

**Timeouts.** A fixed socket timeout cannot tell a long statement from a dead connection: a slow trigger or a large snapshot would restart forever. TCP keepalive is answered by proxies.
So the caller waits without a limit, and asks on a second connection whether its backend waits for the client.

**Wrong guesses, found by an independent test**

- The temporary table copied the target's types once per connection. After `ALTER COLUMN ... TYPE` widened a column, the sink kept rounding. Each transaction now locks the table and compares the types.
- Deletions and updates ignored their row counts, to tolerate manual changes. After a rounded key's type was widened, they missed their rows, and the table kept deleted rows. A mismatch now stops the sink.

## HTTP

The server stores no progress, so a new task repeats requests, and a repeat must have the same key and body. Requests therefore end at fixed points of the change log, and the sink
commits whenever its buffer is empty. Committing every 100 ms, as the other sinks do, would make no progress against a server that fails a few percent of requests.

A start from an older copy of the directories was thought undetectable; see [WRONG-833](wrong-833-http-sink-after-older-copy.md).

## A race in new Kafka partitions

A test failed once with a record that expired after 120 s. A loop that creates a topic and writes to it at once repeated that after 21 topics. The likely sequence is that the broker refuses the
producer's first batch, before it leads the partition, and accepts the second, after which the first is out of sequence on every retry. With a wait for the leaders, 300 topics passed.
The tests' producer and the Kafka sink both wait now; the race was not shown for the sink itself.
