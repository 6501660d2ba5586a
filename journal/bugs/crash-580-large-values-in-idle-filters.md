# CRASH-580: large values in a filtered column ended the coordinator

**Found** by an independent tester, before the release. With an idle view on `WHERE a = 'a' AND b = 'b' AND c = 'c'`, one row with 15 MB in each of
those columns exhausted a coordinator's heap of 128 MB. Concurrent rows of 15 MB in one column did so in one of two runs, and not in one run with 256 MB.

**Cause.** The leader reads the filtered columns of new rows to [keep views idle](../many-views.md#a-view-per-customer). It limited the number of those rows, but not their size.

**Fix.** A poll's fetches share a credit of 32 KB per view, and 6.4 MB at most. If the rows exceed it, the views of these tables get barriers, as they do after too many rows.

**Test.** `tests/freshness/test_selective_views.py`.
