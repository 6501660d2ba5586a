# PROMISE-863: a former Kafka group coordinator stops sinks (open)

Found by a tester.

**Symptom.** The broker that leads `__consumer_offsets` loses only its connection to Kafka's controller, and an in-sync replica takes over. After a restart of their frontend,
3 to 10 of 24 sinks are `STOPPED` with "the target has lost transactions that it had committed ...; drop the sink and create it again". Kafka has lost nothing,
and they stay stopped after the partition has ended.

**Cause.** `SinkTopic.readProgress` uses an admin client, which can reach another coordinator than the producer that has just fenced. The former coordinator answers from its old state,
and `SinkDelivery.findStart` takes that for lost transactions. From the code: if the old progress is not behind the one that Termflow's coordinator knows, the sink would repeat the later transactions.

**Test.** `reproductions/clients/kafka_stale_coordinator_stops_sink.py`.
