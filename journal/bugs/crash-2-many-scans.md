# CRASH-2: one view with many scans ended all log servers

An independent tester of the guards found it.

**Symptom.** A view read one table through 100 filters, and a row of 10 MB arrived. All log servers ran out of memory,
and again after their restart.

**Cause.** A response had a copy of the rows for each scan, and at least one block for each scan and partition.

**Fix.** `BlockScanner` ends a read before its scans could repeat 16 MiB. If the first block alone could, the response has that
block once, with a bit mask for each scan, and the reader decodes one scan's rows at a time. A response of 32 MiB gets no
rows of further partitions.

**Cost.** Such a read advances one block at a time, and also transfers the rows that no scan selects. The response's format changed.

**Tests.** `reproductions/guards/view_with_many_scans_ends_all_log_servers.py`, `ScanTest`.
