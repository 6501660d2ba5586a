# WRONG-400: an index omitted a row after the rollback of its overflow

**Symptom.** A read through an ordered index lacked a row. It needs a view's first failing output row, such as an overflowing sum, in an epoch that a reset aborts, and a rollback in place.

**Cause.** The index had dropped the hidden row's entry. The rollback removed the table's marker of failing rows, so the aborted version appeared to have the row, and the next update saw no difference.
This was handled only if reading an indexed column failed.

**Fix.** The indexes are built again when that marker disappears.

**Test.** `KeyOrderTest`. It was found by reading the code, and not shown on a cluster.
