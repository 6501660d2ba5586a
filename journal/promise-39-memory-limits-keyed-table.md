# PROMISE-39: a log server's memory limits the size of a keyed table (open)

Found by an independent tester of client histories, as [CRASH-14](crash-14-page-directory.md).

**Symptom.** Only the disk should limit a keyed table. A log server of 128 MB refuses more rows with `53200` after 900 keys of
20,000 bytes that differ only at their end.

**Cause.** The directory of a table's pages stays in memory. The fix of CRASH-14 shrinks and bounds it, but does not page it to disk.

**Test.** `reproductions/log/memory_limits_keyed_table.py` is an expected failure.
