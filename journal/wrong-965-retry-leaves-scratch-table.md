# WRONG-965: a retry leaves the scratch table that its original has dropped

**Found by** a tester. Open.

**Symptom.** The retry of `CREATE TABLE scratch ...; INSERT INTO scratch ...; INSERT INTO history TABLE scratch; FLUSH; DROP TABLE scratch` succeeds, and `scratch` remains, so the next run
of the script fails with `42P07`. In `4c728174`, this retry changes nothing.

**Cause**, read from the source. The creation is repeatable, so `FLUSH` publishes it. The final `checkCommit` then finds the record of the original, and discards the `DROP`.

**Fix.** `FLUSH` in a retry leaves the definitions staged until the final commit.

**Test.** `tests/write_ids/test_retries_with_early_definitions.py`.
