# HANG-52: varying unknown schema ids left other partitions one fetch per 15 s

An independent tester found it in the fix of HANG-49. No release has it.

**Symptom.** While one partition kept receiving different unknown ids, another one of its reader delivered 2,500 of 20,000 valid rows in 50 s.

**Cause.** The wait for a schema blocks the reader, and each fetch brought a record that needed a new wait.

**Fix.** After a timeout its partition is paused for at most 15 s, until the reader's other partitions have reached their ends of the timeout's start.
The pause is suspended while a Debezium key change waits, which can need that partition.

**Cost.** The other partitions still wait during each timeout, so they can lose half of their throughput.

**Test.** `reproductions/clients/avro_varying_unknown_ids_stall_other_partition.py`.
