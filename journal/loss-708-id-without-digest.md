# LOSS-708: an id without a digest accepts another write as its repeat (open in part)

A tester of the clients showed it.

**Symptom.** After an upgrade from `9ed61b1f` or earlier, another statement under a producer's latest id reported success, and stored nothing.

**Cause.** Those releases stored no digest.

**Partial fix.** The log marks such a repeat, and `UnverifiedRepeat` compares a single `INSERT` of values or `COPY` with the rows at the original's position. After a restore that position has other rows, so
an identical retry can get `22023`, whose message says that the original is stored.

**Open.** The rows of `INSERT ... SELECT`, `UPDATE`, `DELETE`, upserts and blocks can differ in an identical retry, so nothing stored tells it from another write. Refusing all of them would fail every
legitimate retry across the upgrade. The producer's next write ends the case.

**Tests.** `tests/write_ids/test_missing_evidence.py`.
