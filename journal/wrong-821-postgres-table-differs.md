# WRONG-821: a PostgreSQL sink was RUNNING with a table that differed from the view

**Found by** a tester, with a trigger that skips an update, and with two rows of one NULL key before the snapshot. The manual also listed another
program's write, `TRUNCATE` and a cascaded deletion as unnoticed.

**Cause.** The sink compared row counts, and accepted whatever they did not reveal.

**Fix.** Before a commit, the table's rows for the epoch's keys must have the checksum of the staged rows. The progress row has the checksum of the whole view, and
`TableAudit` compares the table with it. See [sink-verification.md](sink-verification.md) for the options and the cost.

**Not changed.** A column's type still rounds a value, as in `INSERT ... SELECT`. The manual promises that, and `avg` into `numeric(10, 2)` relies on it.

**Tests.** `tests/sinks/test_postgres_contents.py`, `test_upgrade.py`.
