# HANG-683: a backlog on one keyed table blocks writes to the others (open)

**Found** by a tester of `4c728174`.

**Symptom.** Updates that queue for over 30 s on one keyed table block inserts into other tables for 24 to 47 s.

**Cause**, from the source. All tables share one pool of producers, and the log still executes statements whose clients have left.

No fix has been tried.

**Test.** `reproductions/guards/keyed_backlog_blocks_other_tables.py` is an expected failure.
