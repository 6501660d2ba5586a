# WRONG-766: a source kept the text of altered types

A tester found it.

**Symptom.** Values kept the attributes of an altered composite, the old name of a `regclass`, and an enum label that was added, used and renamed between two checks.

**Cause.** The check followed only domains and arrays, and required only the labels that it had seen.

**Fix.** `TypeFingerprints` covers every type that a column reaches, and any difference takes a snapshot. See [source-continuity.md](source-continuity.md).

**Test.** `test_hidden_changes_take_a_snapshot` in `tests/sources/test_continuity.py`.

**Cost.** A snapshot per changed type, except for a new label that is not used at once, and one more query per commit if a table has such a type.
