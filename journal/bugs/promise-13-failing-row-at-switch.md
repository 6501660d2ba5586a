# PROMISE-13: a failing row that arrived during CREATE OR REPLACE made the view unreadable

**Found by** an independent tester of the core, from a lead of the tester of recovery. After a successful replacement, every read failed with `55000` for as long as the row existed.

**Cause.** The switch allowed a successor to be behind its predecessor, and reads waited for it. A successor that failed meanwhile had no epoch that readers could be given.

**Fix.** The entry that switches requires that each replacement serves an epoch at or beyond the one that its view serves. Under continuous input that is rare for all views at
once, so `ViewReplacement` pauses the old views (`PauseViews`) and tries again. A pause ends by itself after 2 s, or four times the last wait for the replacements if that is longer,
and pauses take at most a fifth of the time. Epochs with failing rows, which no reader has seen, no longer count for the predecessor.

**Cost.** The old views can be stale for the replacements' last epoch. Reads no longer wait at the switch.

**Test.** `reproductions/recovery/replacement_unreadable_after_failing_row.py`, a race that passed 287 attempts in one run.
