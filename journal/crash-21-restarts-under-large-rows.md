# CRASH-21: restarts under 60 views of large rows end another worker (open)

Found by an independent tester of the fix of CRASH-19. The code before that fix has it too.

**Symptom.** Three workers of 256 MB ran 60 views over rows of 640 KB. After restarts of one worker and of the log server, another worker ran out of memory.
The views stayed exact. Without the restarts it passed in one run.

**Cause.** Not found, and no fix has been tried.

**Test.** `reproductions/recovery/restarts_under_large_rows_end_worker.py` is an intermittent expected failure.
