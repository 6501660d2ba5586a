# WRONG-703: retries stored rows twice, and older ids were accepted

Testers of the core and of the clients found it.

**Symptoms.**

- A retry stored rows twice if its batch dropped its first table, if only the retry reached a size limit, or if its later writes differed.
- A batch's second table accepted an older id, and put the producer's rows in another partition, so an epoch could have a write without the earlier ones.
- The identical retry of a block with `CREATE TABLE IF NOT EXISTS`, or of writes that exceeded the log's memory, failed with `22023`.

**Cause.** Derived ids, and a digest that depended on which tables existed.

**Fix and cost.** See [records of progress](write-id-records.md).

**Tests.** `tests/write_ids/`, `TransactionTest.concurrentAttemptsStoreEachWriteOnce`.
