# HANG-29: the removal of a leading coordinator waits after resignations

An independent tester of resizing found it.

**Symptom.** Both followers had recently resigned as slow leaders. `remove_coordinators` of the leader did not return within 30 s, although the group was healthy.

**Cause.** The leader must transfer its leadership first, and a member refuses transfers for 120 s after its resignation (`Candidacy.canTakeOver`).

**Fix.** A transfer to any member falls back to a recovered member in that backoff, and a named successor stands for election at once.
This also covers a node that stops, and a log leader that is unregistered, reaches no coordinator or lacks rows.
Such transfers now go around the members in order, so that two unregistered log servers cannot keep the leadership between them. No test reproduced that.

**Test.** `reproductions/operations/leader_removal_waits_after_resignations.py`.
