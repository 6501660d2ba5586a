# PROMISE-3: reads failed during a rebuild

A review of the project's records found it in the documents.

**Symptom.** After the loss of every checkpoint copy, a read in a transaction block failed at once with `40001` until
the view was rebuilt, also on `6d0b823e`. Many drivers open such a block by default. A read outside a block waited.

**Cause.** The statement pinned the lost epoch before reading it, and a pinned read is not repeated.

**Fix.** If the statement itself made the pin, the client has seen nothing of that epoch. `QueryExecutor` then removes
the pin, and repeats the read as outside a block.

The coordinator also reports whether the served epoch is lost. A block then waits for the rebuild before it pins, also
in `get_epoch`, and the 60 s of a read's retries start only after the rebuild.

**Cost.** During a rebuild, a block waits even if the frontend has cached its result.

**Limits.** No copy of the requested epoch exists in these cases, so no read can succeed: the block pinned the epoch
before its loss was known; the view is suspended and cannot be rebuilt.

**Attempts that showed no failure.** With a reachable copy, reads succeeded while two of three holders were frozen
(119 reads), and on the last of three workers with 512 MB while it restored 589 MiB (at most 1.7 s). The slow
recoveries of the records, in storms on 400 workers, were not measured again.

**Tests.** `read_in_block_fails_during_rebuild.py`, `pinned_lost_epoch_fails_during_rebuild.py` and
`reads_fail_during_long_reset.py` in `reproductions/recovery`.
