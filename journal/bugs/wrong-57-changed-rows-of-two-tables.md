# WRONG-57: a query read the changed rows of one table in place of another's

An independent tester of the core found it.

**Symptom.** One query or pipeline updated two tables with a primary key, and then read both in one statement. If the two scans had equal
columns and filters, both returned the rows of the first table, and `INSERT ... SELECT` stored them. Otherwise the statement failed with `XX000`.

**Cause.** A statement kept the result of one dry run for all of its scans, because a block writes to one table. An implicit transaction can write to several.

**Fix.** `QueryExecutor` keeps one dry run per table.

**Test.** `TransactionTest.queryReadsThePendingChangesOfEachTable`.
