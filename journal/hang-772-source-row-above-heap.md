# HANG-772: a row above the frontend's heap kept a source failing

The manual listed it as a limit.

**Symptom.** The whole source failed until its slot was dropped.

**Cause.** pgJDBC allocates a whole message, so the source learns neither its size nor its table.

**Fix.** After three attempts at one transaction, the source takes a new slot and new snapshots. The snapshot of that table measures its rows in PostgreSQL, and stops it.

**Test.** `tests/sources/test_large_rows.py`.

**Cost.** Snapshots of all tables.
