# WRONG-55: an open Kafka transaction moved a table's start back

An independent tester of the connectors found it.

**Symptom.** A table had records from before its `start_time` or `start_offset`.

**Cause.** `CREATE TABLE` limited the start to the last stable offset, which is the first record of an open transaction.

**Fix.** The limit is the high watermark. `'latest'` still includes open transactions, which commit after the table's creation.

**Test.** `reproductions/clients/kafka_open_transaction_moves_start.py`.
