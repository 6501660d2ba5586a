# CRASH-13: the stored outcomes of producers end a log server

An independent tester of client histories found it.

**Symptom.** 75 producers that each sent one batch of 40,000 statements with a write id ended a log server of 128 MB with
`OutOfMemoryError`.

**Cause.** `LastWrite` kept one object per statement, without a limit.

**Partial fix.** `PackedOutcomes` stores a row count up to 127 in one byte; the formats are unchanged.

**Failed attempt.** A limit on the outcomes was undone together with that of [CRASH-14](crash-14-page-directory.md), whose error it shared.

**Fix.** `PackedOutcomes` now packs errors and all row counts. The outcomes are reserved from the budget as `stored_outcomes`, with 4 bytes each for their copy
in a snapshot, and reduce the memory for statements. Once they fill that, about a third of the heap, writes fail with `53200` and an error that names them.
A lower limit of their own would repeat the failed attempt; this one refuses only where the server would soon have exited.

**Remaining.** The outcomes are not paged to disk. A pipeline with a write id fetches the outcomes of all producers of its table.

**Tests.** `RetainedMemoryTest.packsTheOutcomesOfALastWrite`; `storesOutcomesPacked` checks the round trip.
`refusesWritesBeforeOutcomesExceedTheBudget`; `reproductions/log/stored_outcomes_fill_log_heap.py`.
