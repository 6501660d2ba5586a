# PROMISE-19: a script of UPDATEs failed with 53200, although each fit

An independent tester of the fixes found it in the unreleased fix of [WRONG-6](wrong-6-implicit-transactions.md).

**Symptom.** Six `UPDATE`s of 100,000 rows in one query failed on a log server with a heap of 500 MB. The second release ran them.

**Cause.** The log computes a query's writes as one statement, and only the frontend's limits split a query.

**Fix.** If the log refuses the write or its dry run for lack of memory, the statements commit in parts, which are halved until they fit. A failure after the
first part is `40003`. The same tester saw `40001` when `CREATE TABLE` followed `UPDATE ... RETURNING`; such a definition now commits the earlier changes first.

**Cost.** Such a query is not atomic, and the log computes the refused attempts in vain.

**Test.** `reproductions/clients/script_of_updates_exceeds_log_memory.py`.
