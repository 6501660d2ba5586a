# WRONG-769: a view on a failing, stopped or resuming source looked fresh

A tester found it.

**Symptom.** Such views had a staleness of 0.2 s, and unless a table was stopped, no error and no warning.

**Cause.** A view's staleness came from its own epochs, which go on at an old commit, and its error only from stored stops.

**Fix.** The task reports up to which time its commit has PostgreSQL's log, and each commit stores that time. `SourceStaleness` derives each view's staleness and error from both.

**Test.** `tests/sources/test_staleness.py`.

**Cost.** Eight bytes per commit.
