# CRASH-13: the stored outcomes of producers ended a log server

An independent tester of client histories found it.

**Symptom.** 75 producers that each sent one batch of 40,000 statements with a write id ended a log server of 128 MB with
`OutOfMemoryError`.

**Cause.** `LastWrite` kept one object per statement, without a limit.

**Fix.** `PackedOutcomes` stores a small row count in one byte; the formats are unchanged. The leader refuses a write with `53200`,
before it runs, if it would take the outcomes of the named producers past their limit. Repeats, small writes and writes no larger than
the producer's previous one are accepted.

**Remaining.** The outcomes of generated producers are packed, but only their number of producers is limited. The named outcomes have
their own limit and no reservation in the budget. A pipeline with a write id still fetches the outcomes of all producers of its table.

**Tests.** `RetainedMemoryTest.refusesOnlyGrowthOfOutcomesAtTheLimit`.
