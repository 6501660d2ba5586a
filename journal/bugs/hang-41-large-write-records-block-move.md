# HANG-41: large write records left a moved partition sealed

**Symptom.** An independent tester of histories let 170 producers each commit a block of 10,000 statements with a write id, and
removed the table's log group. The table could then be neither read nor written, also after a restart.

**Cause.** The target logged the records of 500 producers in one command, whatever their size. It exceeded an entry's 3 MiB after the
source was sealed.

**Fix.** Each record is a command, and `CommandAppender` groups commands by size. It admits a statement only with a margin for the
fields that a move adds, and counts the size of a Kafka position. A release of row files is limited to 100,000 files.

**Limit.** The records of a partition still travel in one message of at most 256 MiB.

**Tests.** In `PartitionHandoverTest`: `adoptsWriteRecordsThatExceedOneEntry`, `adoptsTheLargestWriteRecordThatALeaderAdmits` and
`adoptsConcurrentKafkaPositionsThatExceedOneEntry`. For the row files, `BlockAllocatorTest`.
