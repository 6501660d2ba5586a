# WRONG-9: during a replacement, FLUSH returned early and a snapshot went backwards

**Found by** the independent tester who checked client histories. A `SELECT` after `INSERT; FLUSH` lacked the row, and a subscription's
snapshot had fewer rows than an earlier read.

**Cause.** `FLUSH` waited for view ids, and counted a replaced id as dropped. Only queries waited until a successor had reached its
predecessor's last epoch; subscriptions did not.

**Fix.** `ViewWaiter.flushViews` repeats its wait for the successors of views that were replaced meanwhile. It also waits for a replacement that reads a
table which its view does not, because the predecessor's offsets do not cover that table. `ChangeRequests` gives a subscriber no
epoch that is behind the predecessor.

**Cost.** `FLUSH` reads the catalog version once more. During a replacement with a new input table it waits for the catch-up, as it does during a `CREATE`.

**Tests.** In `reproductions/history/`: `flush_misses_write_during_replacement.py` and `snapshot_goes_backwards_after_replacement.py`.
