# HANG-29: the removal of a leading coordinator waits after resignations

An independent tester of resizing found it.

**Symptom.** Both followers had recently resigned as slow leaders. `remove_coordinators` of the leader did not return within 30 s, although the group was healthy.

**Cause.** The leader must transfer its leadership first, and a member refuses transfers for 120 s after its resignation (`Candidacy.canTakeOver`).

**Open.** No fix was attempted. A removal should ignore that backoff, which needs `MemberStatus` to report it apart from recovery. Repeat the removal after two minutes.

**Test.** `reproductions/operations/leader_removal_waits_after_resignations.py`, an expected failure.
