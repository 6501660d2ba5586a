# WRONG-804: a Debezium table shows parts of source transactions (open)

A tester found it: 35 of 236 reads had part of a transaction.

**Cause.** The table has a prefix of each partition, and no event says that it is its transaction's last.

**Why it is open.** A topic that ends after the first of two rows equals that of a transaction with one row. Withholding the latest transaction until the next one starts would keep an idle table
stale without a limit, and releasing it after a timeout shows parts again. Debezium's transaction topic has the counts, but reading a second topic is a new feature, and was not built.
A [PostgreSQL source](../docs/postgres-source.md) has whole transactions.

Repeats of databases other than PostgreSQL, MySQL and MariaDB still let rows go back briefly. That was not reached, and no such database was available for a test.

**Test.** `test_part_of_a_source_transaction_is_not_shown` in `tests/debezium/test_merge_state.py`.
