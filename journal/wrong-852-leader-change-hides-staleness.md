# WRONG-852: a change of leader understates the staleness of a view with a backlog

Found by a tester.

**Symptom.** A view lacks rows that were acknowledged over 20 s ago, and reports that. After the coordinator leader is killed, `staleness_ms` starts again at the
age of the last commit, although the view still lacks those rows.

**Cause.** The time up to which an epoch contains all input is not replicated. `ViewSupervisor` starts its `LoadMeter` from the committed epoch's `now()`,
which is current also over a backlog.

**Fix.** A commit stores how far its input is behind its time, in `CommittedEpoch.lagMicros`, from feature version 2 on. A new leader and a view with failing rows start from that.
An adopted barrier with input views or offsets does not lower the staleness. Reporting an unknown staleness until the first epoch without a backlog needs no stored field,
but would raise alerts at each change of leader. The refused candidate `8e6739ca` had found the same bug, as WRONG-560.

**Test.** `reproductions/recovery/leader_change_hides_backlog_staleness.py`.
