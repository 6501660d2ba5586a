# CRASH-14: the page directory of a keyed table ends a log server

An independent tester of client histories found it.

**Symptom.** 100,000 rows with keys of 2,000 bytes, or 27,000 rows of 400 columns, ended a log server of 128 MB with `OutOfMemoryError`.

**Cause.** `KeyedRows` kept the whole lowest key of each page, in an array with an element per column, outside the budget.

**Partial fix.** The directory keeps only the key prefix that separates two pages. Each lookup copies its key columns; that cost is not measured.

**Failed attempt.** `4b83e1dc` also refused growth with `53200` at a limit for all directories. An independent tester showed that a cluster
of the same size then could not restore a backup, that a query of two small writes committed only the first, and that 300 small tables
bypassed the limit. Those effects are worse than the exit, so the limit was undone.

**Fix.** The [index](../keyed-table-index.md) is a B+ tree whose branches are pages like its leaves. They count in the same budget, and are
evicted by the same clock. Only the map of the file's blocks stays in memory, with about 4 bits per 4 KiB.

**Tests.** `page_directory_exhausts_log_heap.py` in `reproductions/log/`. `RetainedMemoryTest.findsCompositeKeysThroughTruncatedSeparators`
checks the lookups, and also passes without the fix.
`common_key_prefixes_fill_log_heap.py` has keys that differ only at their end, and `RowTreeTest` bounds the memory of such a tree.
