# WRONG-768: a source stored the values of another column

A tester found it.

**Symptom.** A replicated and an unreplicated column exchanged their names, rows were written, and the names were restored.

**Cause.** Tuples name their columns, and only the order of the replicated ones was checked.

**Fix.** Each column must keep its position in the tuples; otherwise the table takes a snapshot. See [source-continuity.md](source-continuity.md).

**Test.** `test_names_exchanged_with_unreplicated_column` in `tests/sources/test_continuity.py`.

**Cost.** Dropping a column that precedes a replicated one costs a snapshot.
