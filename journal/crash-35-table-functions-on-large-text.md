# CRASH-35: table functions on a large text end a small worker

Open. An independent tester of [byte credits](byte-credits.md) found it. `9ed61b1f` has it too.

**Symptom.** On a worker of 256 MB, 36 views call `string_to_table(body, ' ')`. One inserted text of 3 MB
ends the worker with "out of memory: Java heap space".

**Probable cause.** By reading, not measured: each task retains all elements while its table function runs,
and credit counts only the input.

**Possible fix.** Produce the elements incrementally, or reserve their memory.

**Test.** `test_views_that_split_large_text_keep_worker_alive` in `tests/memory/test_credit_isolation.py`.
