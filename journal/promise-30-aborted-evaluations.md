# PROMISE-30: many views with a slow call delay another view

Found by an independent tester of the workers' fixes.

One row of 81 kB under 80 views with a slow call delayed an unrelated view by 5 to 6 s, on shared cores. Without the call, it took 0.4 s.

The cause was read in the code, not confirmed: each call takes 60 ms of the shared thread before `EvaluationQueue` aborts it and moves it to another.

No fix has been tried.

Test: `reproductions/guards/aborted_evaluations_delay_other_view.py`, an expected failure.
