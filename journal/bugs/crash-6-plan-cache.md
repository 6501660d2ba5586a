# CRASH-6: the plan cache filled a frontend's heap

An independent tester of the guards found it.

**Symptom.** After a few thousand point queries with different literals on a wide view, other sessions' statements failed with `53200`.

**Cause.** The cache kept 8,192 syntax trees and plans of any size. The result cache also kept plans reachable without paying for them.

**Fix.** Both caches charge what `HeapSizes` measures by walking the plan, which includes folded constants and expanded `*`.

A named prepared statement is charged by the length of its text, and 160 short ones on a wide view still filled a heap of 128 MB. Its plan
is now softly referenced, and is rebuilt on use. Charging the plan would refuse pools whose sessions share one plan.

**Cost.** A twentieth of the frontend's budget, up to 256 MiB, is reserved. Each newly cached plan is walked once. Prepared plans that fill the heap
cause a full collection.

**Tests.** `reproductions/guards/cached_plans_exhaust_frontend_heap.py`, `prepared_plans_exhaust_frontend_heap.py` beside it, `StatementCacheTest`.
