# CRASH-50: views that split one large text end a small worker

**Found** by an independent tester, also in `9ed61b1f`. 36 views with `string_to_table` on one text of 3 MB exhaust the heap of a 256 MB worker.

**Cause**, from reading the code: each task keeps the expanded array while its table function runs, and only its input is reserved.

**State.** Open; no fix was tried. Byte credits for the input do not prevent it.

**Test.** `tests/memory/test_operator_memory.py`.
