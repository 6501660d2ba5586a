# CRASH-12: a backlog of many Kafka tables ended the frontend

An independent tester of the connectors found it.

**Symptom.** 24 tables read a topic that received 80 MB while their frontend was down. After its restart, the frontend exited with
`OutOfMemoryError`, or accepted no connections.

**Cause.** Each consumer fetched up to 16 MiB from each broker, and only the records of a poll were reserved.

**Fix.** The readers of a frontend share an eighth of its heap for fetch responses. Each divides its share by two responses for each
broker of its topic. A reader whose fetch size changes replaces its consumer.

**Cost.** Idle readers have a share too, so many tables make each fetch smaller. All readers reconnect when their number passes a power
of two, once their fetches are below 16 MiB. A session starts with one more metadata request. The effect on the rate was not measured.

**Limits.** A broker always returns one whole record batch, even if that exceeds the fetch size.

**Test.** `reproductions/clients/kafka_backlog_of_many_tables_ends_frontend.py`.
