# CRASH-14: the page directory of a keyed table ended a log server

An independent tester of client histories found it.

**Symptom.** 100,000 rows with keys of 2,000 bytes, or 27,000 rows of 400 columns, ended a log server of 128 MB with `OutOfMemoryError`.

**Cause.** `KeyedRows` kept the whole lowest key of each page, in an array with an element per column, outside the budget.

**Fix.** The directory keeps only the key prefix that separates two pages, and `PageCache` reserves it. At its limit, a statement that
grows a large table gets `53200` before it changes anything. `DELETE` and `DROP TABLE` release the memory.

A limit of a quarter of the heap was too high at 128 MB: a scan from disk then ended the server. Small heaps get an eighth.

**Cost.** Memory still limits a table's size, because the directory is not paged. A directory above a sixteenth of the heap reduces the
memory for statements. Each lookup copies its key columns; that cost is not measured.

**Tests.** `reproductions/log/page_directory_exhausts_log_heap.py`, `RetainedMemoryTest.findsCompositeKeysThroughTruncatedSeparators`.
