# WRONG-50: the repeat of a block read its inserted rows twice

An independent tester of recovery found it.

**Symptom.** A block with a write id inserted into a table without a primary key, and read it. Repeated after the original had committed, it read twice the sum.

**Cause.** The query added the block's pending rows to the stored ones, which included the original's.

**Fix.** It omits the pending rows if the block's pinned offsets contain the original.

**Cost.** Such a query looks up the write id in the log.

**Test.** `TransactionTest.repeatedBlockReadsItsRowsOnce`.
