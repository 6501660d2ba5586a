# PROMISE-863: a former Kafka group coordinator stopped sinks

**Found by** a tester. The broker that led `__consumer_offsets` lost only its connection to Kafka's controller, and an in-sync replica took over. After a restart of their frontend,
3 to 10 of 24 sinks were `STOPPED` with "the target has lost transactions", although Kafka had lost nothing.

**Cause.** `SinkTopic.readProgress` could reach the former coordinator, which answers from its old state. A progress that was only slightly old would have repeated transactions.

**Fix.** After the fencing, the writer commits a random value in a second group whose id has the same hash, and so the same partition. It reads both groups in one request, and retries
unless the response has that value. An answer of a partition's former leader, with a lower leader epoch than the stored one, is retried too.

| Option | Why not |
|---|---|
| Retry whenever the progress is old | A real loss would never stop the sink, and a slightly old progress would still pass |
| Write the progress again, to prove the coordinator | A paused writer would overwrite its successor's |
| A spare partition in the same group | Brokers refuse an offset of a partition that does not exist |

**Cost.** One more group per sink, and two more requests when a writer opens.

**Test.** `reproductions/clients/kafka_stale_coordinator_stops_sink.py`.
