# CRASH-682: a backlog under many views ends workers of 1 GB (open)

**Found** by a tester of `4c728174`.

**Symptom.** Two million rows of 60 bytes under 250 views with four tasks each end workers of 1 GB.

**Cause**, from the source. Fetches are granted after a timeout whatever the usage, and channel data is unreserved, as in CRASH-21 and CRASH-26.

No fix has been tried.

**Test.** `reproductions/guards/backlog_of_many_views_ends_worker.py` is an expected failure.
