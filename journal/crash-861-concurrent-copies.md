# CRASH-861: concurrent COPY statements end a frontend (open)

Found by a tester.

**Symptom.** 800 clients, of 4,891 allowed, have each sent 160 KB of a `COPY` into 40 columns. A frontend of 512 MB ends with "out of memory".
4,841 clients with one short row each end it too.

**Cause.** `WriteExecutor.executeCopyFrom` reserves a batch only after `CopyDecoder.readBatch` has returned it. While the decoder waits for the client, its column builders
and its `InputBuffer` of at least 64 KiB are unreserved. An unfinished batch can have 16 MiB of input, and a connection reserves only 40 KiB.

**Test.** `reproductions/clients/concurrent_copies_end_frontend.py`.
