# PROMISE-851: a failed log group stalls a view on views that has no partition in it (open)

Found by a tester.

**Symptom.** A view joins two views of a table in a healthy log group. Another view joins one of those with a view of a table whose group loses its
majority. Under continuous writes, the first view is then stale for up to the whole outage, although its inputs are current.

**Cause.** Dependents that share an upstream view have one `CutGroup`. `CutSeries.fetchEnds` reads the ends of all of its tables in one fetch, and while
that is overdue, cuts have no offsets for any table. The inputs then match only if no write arrives between their fetches.

**Test.** `reproductions/recovery/failed_log_group_stalls_unrelated_dependent.py` is an expected failure.
