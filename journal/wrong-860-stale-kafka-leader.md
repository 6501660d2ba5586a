# WRONG-860: a former Kafka leader makes a table store records twice (open)

Found by a tester.

**Symptom.** A partition's leader loses only its connection to Kafka's controller, and an in-sync replica takes over. Kafka loses nothing.
A later reader session that asks the former leader stops as `TRUNCATED`. `RESUME`, or `on_error = 'skip'` by itself, then reads the new leader's records
again: 31 rows for 21 records. This breaks "every committed record counts exactly once, whichever nodes or brokers fail".

**Cause.** `ReaderSession.seekPartitions` discards the stored leader epoch if the answering broker has a lower one, in order to follow a restored broker.
That epoch is what makes the consumer ignore a stale leader. Without it, the fetch is out of range, which `handleMissingOffsets` takes for a truncation.
One broker's answer cannot distinguish a restored broker from a stale one.

**Test.** `reproductions/clients/kafka_stale_leader_duplicates_records.py`.
