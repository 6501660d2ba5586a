# PROMISE-39: the loss of both leaders sometimes delays views by 3.5 s (open)

Found by the test suite.

**Symptom.** The coordinator leader and the log leader are cut off together, as the sixth leader fault within a minute.
In 2 of 10 runs, a view without a failed member was then delayed by 3.5 and 3.6 s, instead of about 0.6 s. The promise is 2 s.

**Cause.** Not found. It is also unknown whether the fixes of PROMISE-31 or HANG-1 introduced it.

**Test.** `reproductions/history/leader_faults_delay_views.py`, with its limit unchanged, is an intermittent expected failure.
