# PROMISE-43: a valid write was checked against the catalog from before a skipped `COMMENT`

An independent tester found it in the unreleased fix of [WRONG-6](wrong-6-implicit-transactions.md).

**Symptom.** After a write and a `COMMENT` in one query, an `INSERT` of `obj_description(...)` failed with `23502`.

**Cause.** The speculation took a write as independent of the skipped definitions if it named no changed relation. Session functions read the catalog without that.

**Fix.** A write with any session function ends the speculation. So does any binding error after a skipped definition.

**Test.** `reproductions/clients/speculation_reads_old_comment.py`.
