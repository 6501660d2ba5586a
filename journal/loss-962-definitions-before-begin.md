# LOSS-962: a retry repeats the definitions that precede its block

**Found by** a tester. Open.

**Symptom.** The retry of `SET termflow.write_id ...; DROP TABLE prices; CREATE TABLE prices ...; BEGIN; INSERT INTO history ...; COMMIT` succeeds, and drops the rows that
`prices` has received since. A rotation or swap before `BEGIN` runs twice too. `4c728174` has it too.

**Cause**, read from the source. The block inherits the definitions and writes an existing table. `tryRepeatBlock` returns false for such a table unless `isBlockRepeat` is set,
so the log discards the write as a repeat, and the definitions are published.

**Fix.** The repeat of a block fails with `22023` if it inherits a drop, rename or replacement.

**Test.** `tests/write_ids/test_retries_with_early_definitions.py`.
