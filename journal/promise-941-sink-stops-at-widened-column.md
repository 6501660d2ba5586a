# PROMISE-941: a PostgreSQL sink stopped after a change of type that keeps every value

**Found by** a tester of the fix of [WRONG-821](wrong-821-postgres-table-differs.md); no release had it. After `date` became `timestamp`, or an array was widened, the table "differed from the view", also after `RESUME`.

**Cause.** The checksum is over the values' texts, and only three types were normalized.

**Fix.** The checksum names its types. After a change, `TableAudit.convertChecksum` checks it through casts to the old ones. See [sink-verification.md](sink-verification.md).

**Cost.** One to three scans of the table at each change of a type, during which the sink delivers nothing.

**Test.** `tests/sinks/test_widened_columns.py`.
