# HANG-40: MySQL key changes stalled the Kafka reader

An independent tester of the connectors found it.

**Symptom.** An update of 5,000 primary keys took minutes to read.

**Cause.** The id of a key change included the time at which the connector had read the event. That can differ between the deletion and the creation, which then waited 5 s for each other.

**Fix.** The id has only the source's position and time.

**Test.** `reproductions/clients/debezium_mysql_key_changes_stall_reader.py`.
