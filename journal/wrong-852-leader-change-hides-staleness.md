# WRONG-852: a change of leader understates the staleness of a view with a backlog (open)

Found by a tester.

**Symptom.** A view lacks rows that were acknowledged over 20 s ago, and reports that. After the coordinator leader is killed, `staleness_ms` starts again at the
age of the last commit, although the view still lacks those rows.

**Cause.** The time up to which an epoch contains all input is not replicated. `ViewSupervisor` starts its `LoadMeter` from the committed epoch's `now()`,
which is current also over a backlog.

**Test.** `reproductions/recovery/leader_change_hides_backlog_staleness.py` is an expected failure.
