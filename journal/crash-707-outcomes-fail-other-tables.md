# CRASH-707: one writer's stored outcomes failed the writes of all tables

A review of [CRASH-13](crash-13-stored-outcomes.md) found it.

**Symptom.** Long batches under ever new producer names filled the log server's memory for statements, and every write then failed with `53200`.

**Cause.** The outcomes had no limit below that of all statements.

**Fix.** A table's outcomes can grow only while they take less than what remains of half of that memory. One table thus gets at most a quarter, and each further one a part of the rest.
Beyond that, only a batch of 16 or more statements that is longer than its producer's previous one fails, with `54000`.

**Remaining.** The number of producers, and the outcomes of generated ids, have no limit of their own.

**Test.** `RetainedMemoryTest.refusesOnlyTheBatchesOfATableWhoseOutcomesFillTheirShare`.
