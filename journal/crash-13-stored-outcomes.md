# CRASH-13: the stored outcomes of producers end a log server

An independent tester of client histories found it.

**Symptom.** 75 producers that each sent one batch of 40,000 statements with a write id ended a log server of 128 MB with
`OutOfMemoryError`.

**Cause.** `LastWrite` kept one object per statement, without a limit.

**Partial fix.** `PackedOutcomes` stores a row count up to 127 in one byte; the formats are unchanged.

**Failed attempt.** A limit on the outcomes was undone together with that of [CRASH-14](crash-14-page-directory.md), whose error it shared.

**Remaining.** No budget counts the outcomes, and errors and larger row counts are not packed. A pipeline with a write id
fetches the outcomes of all producers of its table.

**Tests.** `RetainedMemoryTest.packsTheOutcomesOfALastWrite`; `storesOutcomesPacked` checks the round trip.
`reproductions/log/stored_outcomes_fill_log_heap.py` is an expected failure.
