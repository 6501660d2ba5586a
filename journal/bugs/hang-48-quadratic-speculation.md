# HANG-48: a script of `UPDATE`, `FLUSH` and `INSERT ... SELECT` took quadratic time

An independent tester found it in the unreleased fix of [WRONG-6](wrong-6-implicit-transactions.md).

**Symptom.** Twenty repetitions of the three statements in one query took 33 s instead of 1.8 s, and delayed the writes of other clients.

**Cause.** A speculation skips each `FLUSH` and its commit, so each query made a dry run of all earlier updates.

**Fix.** A write with a query ends the speculation, which thus has one dry run, at its end.

**Cost.** If such a write fails, the writes before the `FLUSH` stay, and the error is `40003`.

**Test.** `reproductions/clients/speculation_is_quadratic.py`.
