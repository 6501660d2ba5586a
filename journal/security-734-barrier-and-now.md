# SECURITY-734: a predicate on now() passed a security barrier

**Found by** a tester of the clients.

**Symptom.** `date_trunc(note, due_at) > now()` in a role's materialized view quoted the notes of rows that a plain view hid from it.

**Cause.** A barrier was an ordinary fence. Those let a predicate on `now()` pass unless it has one of a list of partial functions, because it bounds the state.

**Fix.** A barrier is marked in the logical plan. A predicate passes it only if no call on a column can fail. An overflow counts, because it lets a role search for the largest hidden value.

**Cost.** Behind a barrier, a window with arithmetic on its column no longer bounds the state of the plain view's joins. A view that an earlier release has planned keeps its plan until it is rebuilt.

**Test.** `tests/privileges/test_hidden_rows.py`.
