# HANG-18: a canceled move kept its partial copy

An independent tester of the operator's tools reproduced it.

**Symptom.** A partition did not fit the group that it was moving to. After the move was canceled, that group refused writes with `53100` for good.

**Cause.** The target copies rows before the move is recorded, and only a drop of the table deleted them.

**Fix.** Every 2 s, a server with such a copy asks the coordinator whether a move still needs it, and otherwise deletes it
(`AbandonedCopies`). It keeps the copy if a request for it has arrived since the question, because a later move may count on it.
An entry of the log would be simpler, but its replay would delete the rows of a later move.

**Cost.** A move that is started again copies everything again. Until a move that does not fit is canceled, its target refuses writes.

**Test.** `reproductions/operations/canceled_move_keeps_partial_copy.py`.
