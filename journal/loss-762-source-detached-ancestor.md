# LOSS-762: a source missed the changes of a detached subpartition

A tester found it.

**Symptom.** The parent of a replicated partition was detached, loaded and attached. A table that was briefly a partition under `publish_via_partition_root` also lost changes.

**Cause.** The check read only the partition's own link.

**Fix.** The fingerprint has the links of all ancestors, and under that option the version of a column, which `ATTACH` changes. See [source-continuity.md](source-continuity.md).

**Test.** `test_detached_ancestor` and `test_temporary_partition_published_as_its_root` in `tests/sources/test_continuity.py`.

**Cost.** A snapshot per such change.
