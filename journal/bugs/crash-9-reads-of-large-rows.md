# CRASH-9: one reader of large rows ended a small log server

An independent tester of the operator's tools found it.

**Symptom.** A client inserted and scanned values of 15 MB. A log server of 256 MB ran out of heap at the third.

**Cause.** No budget counted the copies of a value: a cached block's decoded dictionary, the scan's new encoding, buffers that doubled
for the bytes after the value, and the buffers that each event loop kept.

**Fix.** A large block that is selected whole keeps its encoding, and large dictionaries are not cached. Buffers grow with a margin, and
a loop keeps none above 1/128 of the heap. A server runs one blocking scan for each 256 MB of memory; without that, six concurrent readers still ended it.

**Limits.** The remaining copies are not reserved. Six concurrent readers of rows with two such values did not end a server this small.

**Cost.** A filter decodes a column of over 4 MiB for each read. Nodes under 2 GB reuse fewer buffers. Neither was measured.

**Test.** `reproductions/operations/reads_of_large_rows_end_small_log_server.py`.
