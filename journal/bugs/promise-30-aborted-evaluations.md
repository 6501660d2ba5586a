# PROMISE-30: many views with a slow call delayed another view

An independent tester of the workers' fixes found it.

**Symptom.** One row of 81 kB under 80 views with a slow call delayed an unrelated view by 5 to 6 s. Without the call, it took 0.4 s.

**Cause.** Each call took 60 ms of the shared thread before `EvaluationQueue` aborted it and moved it to another.

**Fix.** For 500 ms after such a timeout, the timeout of all tasks of the worker is 1 ms. A pattern checks it after 1,024 steps of
its paths, instead of 1,024 characters. Every second time slice of `EvaluationScheduler` goes to the evaluation that has run least,
so that the short calls which now move do not wait for all long ones. The delay was then 0.9 s.

**Cost.** During those 500 ms, every call of over 1 ms changes threads.

**Limits.** Each view still takes a few milliseconds of the shared thread.

**Test.** `reproductions/guards/aborted_evaluations_delay_other_view.py`.
