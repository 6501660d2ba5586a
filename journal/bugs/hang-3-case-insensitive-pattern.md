# HANG-3: a case-insensitive pattern hung every worker in turn

An independent tester of the guards found it.

**Symptom.** A pattern with one of a few letters never finished compiling, on a worker, a frontend or a log leader.

**Cause.** RE2/J loops on letters whose case mappings form no cycle.

**Fix and cost.** The library was [replaced](wrong-19-regular-expressions.md).

**Test.** `reproductions/guards/case_insensitive_regex_hangs_workers.py`.
