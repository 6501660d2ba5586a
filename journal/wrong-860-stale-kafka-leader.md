# WRONG-860: a former Kafka leader makes a table store records twice

Found by a tester.

**Symptom.** A partition's leader loses only its connection to Kafka's controller, and an in-sync replica takes over. Kafka loses nothing.
A later reader session that asks the former leader stops as `TRUNCATED`. `RESUME`, or `on_error = 'skip'` by itself, then reads the new leader's records
again: 31 rows for 21 records. This breaks "every committed record counts exactly once, whichever nodes or brokers fail".

**Cause.** `ReaderSession.seekPartitions` discards the stored leader epoch if the answering broker has a lower one, in order to follow a restored broker.
That epoch is what makes the consumer ignore a stale leader. Without it, the fetch is out of range, which `handleMissingOffsets` takes for a truncation.
One broker's answer cannot distinguish a restored broker from a stale one.

**Fix.** Before any truncation counts, the reader asks each replica that the answering broker lists as alive. A successor is among those, and has a higher epoch. If one has, or does not answer, the session fails and is retried.

**Limit.** A reader that has never reached the successor keeps polling the former leader, as Kafka's consumer does, and is `RUNNING` without new records until its metadata changes.

**Test.** `reproductions/clients/kafka_stale_leader_duplicates_records.py`.
