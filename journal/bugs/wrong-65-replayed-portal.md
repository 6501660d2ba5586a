# WRONG-65: a portal returned a write that followed its Bind

An independent tester of transactions found it, as a regression of the check that precedes `FLUSH` (WRONG-6).

**Symptom.** A pipeline bound a query to a named portal, inserted a row, executed the portal, and continued with `FLUSH` and another write. The query returned the inserted row.

**Cause.** The query ran before the `INSERT`, but a replay ran it again at the position of its `Execute`. So did the repeat after a write conflict.

**Fix.** Once another statement runs, a portal's computed result is final, and a replay or repeat keeps its response. If it was computed after a withheld write, it can depend
on that write, so the batch is no longer run again.

**Cost.** A pipeline that writes, binds a query, and runs another statement before that query's `Execute` gets `40001` on a conflict, and no check before a later `FLUSH` or definition.

**Test.** `reproductions/clients/replayed_portal_sees_later_write.py`.
