# PROMISE-39: the loss of both leaders sometimes delays views by 3.5 s (open)

Found by the test suite.

**Symptom.** The coordinator leader and the log leader are cut off together. In 4 of 26 runs with three such faults each,
a view without a failed member was delayed by about 3.5 s instead of 0.6 s. The promise is 2 s.

**Cause.** Not found. In the logs of two cases, both groups elected a leader at once, within 6 ms of each other, and all workers
registered. The delay matches both the new coordinator leader's grace period and the timeout of a heartbeat, which are 3 s each.
It is unknown which commit introduced it.

**Test.** `reproductions/history/leader_faults_delay_views.py`, with its limit unchanged, is an intermittent expected failure.
