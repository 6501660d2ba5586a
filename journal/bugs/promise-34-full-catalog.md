# PROMISE-34: a full catalog refused a block that shrinks it

A developer reproduced it from a lead of a code review.

**Symptom.** A block that dropped two large tables and created one got `53200`.

**Cause.** `CatalogMemory` counted only what a change adds.

**Fix.** It subtracts the relations that the change drops, also for `ALTER TABLE`. A new table that the block also writes to
still needs room beside the old ones, because it is filled before they are dropped.

**Test.** `reproductions/guards/full_catalog_refuses_shrinking_block.py`.
