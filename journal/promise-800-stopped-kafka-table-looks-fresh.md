# PROMISE-800: views on a stopped or failing Kafka table looked fresh

Testers found it for a PostgreSQL source, and the Kafka reader had the same gaps.

**Symptom.** Such views had a `staleness_ms` near 0, and during an outage no error. `RESUME` succeeded without reachable brokers. A batch with a wrong checksum kept all partitions of its
reader `FAILING`, and could not be skipped. A stopped Debezium table showed no stop for one poll while one stop replaced another.

**Cause.** A view commits epochs without input, and only stops were in the catalog. Every exception was retried.

**Fix.** The catalog has each reader's failure after 3 s. Failures and stops have the time up to which the leader has confirmed the input, and views count their staleness from there. A corrupt batch stops its partition. One
change of the catalog replaces a stop, so `wait_for_stop` queries twice again.

**Limit.** A reader that runs and has a backlog does not add to `staleness_ms`; `termflow.kafka_partitions` shows that lag.

**Tests.** `test_views_show_an_outage_and_a_stop_with_their_staleness` and `test_corrupt_batch_stops_only_its_partition` in `tests/kafka/test_broker_faults.py`.
