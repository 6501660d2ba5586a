# HANG-24: a drain waited forever behind a suspended input

A developer had noted it as a lead.

**Symptom.** A view on a suspended view stayed `RESETTING` after its pinned input epoch was lost. A drain of its worker
neither finished nor failed.

**Cause.** Such a view is rebuilt only from its input's next good epoch, and only running views move. `DrainTarget`
counted every view that is not itself suspended as movable.

**Fix.** It counts as suspended, so the drain moves the other views, and fails with `55000` and the names of both.

**Test.** `reproductions/recovery/drain_hangs_behind_suspended_input.py`.
