# PROMISE-50: views on a table with added partitions reset after an outage

An independent tester of the core found it.

**Symptom.** After `ALTER TABLE ... SET (partitions = 6)` and a 10 s outage between the workers and the coordinator, every view on the table
reset with "reported a barrier that contradicts another", although no member had failed.

**Cause.** A barrier gets the catalog's partition counts when it is sent, and the epoch's plan has none. The leader compared both with the counts.

**Fix.** The comparison omits the counts.

**Test.** `TermControllerTest.barriersThatDifferOnlyInPartitionCountsAreAdopted`.
