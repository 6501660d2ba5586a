# CRASH-25: canceled dry runs ended the frontend

An independent tester found it in a fix of PROMISE-45. No release has it.

**Symptom.** While the log server was paused, a client canceled and repeated a script of 10 MB. A frontend of 256 MB ended after 20 repeats.

**Cause.** The canceled statement released its reservation, while the log client kept its rows until the request ended.

**Fix.** The reservation is released when the request ends; see [PROMISE-45](promise-45-speculation-ignores-cancel.md).

**Test.** `reproductions/clients/canceled_dry_runs_exhaust_heap.py`.
