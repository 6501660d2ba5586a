# CRASH-868: concurrent queries on pg_stat_activity end a frontend (open)

Found by a tester.

**Symptom.** 4,000 connections of a role without privileges each count the rows of `pg_stat_activity` at once. A frontend of 512 MB runs out of memory and ends, or stops answering.
With 600 such queries it survives, but all of them fail with `57P03` ("is alive, but has not answered a request about its sessions").

**Cause.** From the code: `SystemRowSource` reserves only its current batch. The pages of `ClusterSessions.streamSessions` are unreserved, and `SystemTable` reads that stream with
`iterator()`, which buffers the whole inner stream of a `flatMap`, and so all sessions of a frontend. `callFrontend` also repeats a request whose response is late.

**Test.** `reproductions/clients/session_queries_exhaust_frontend_heap.py`.
