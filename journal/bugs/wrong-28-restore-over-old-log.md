# WRONG-28: a restore on top of a previous cluster's log duplicated every row

An independent tester of the operator's tools reproduced it.

**Symptom.** Three empty coordinators started beside intact log servers. A restore of 3 rows succeeded, and
the table had 6.

**Cause.** Table ids start at 1 again, and replicated coordinators had no identity. The fix of
[LOSS-12](loss-12-older-member-votes.md) compares only terms and indexes, so it stops an old log server only
while that is ahead of the new coordinators. The script thus passed in some runs.

**Fix.** That of [WRONG-27](wrong-27-directory-of-previous-cluster.md), with its limits and cost. Old log
servers either prevent the election, or are refused when they register.

**Tests.** In `reproductions/operations/`: `restore_over_old_log_duplicates_rows.py` and `second_release_log_duplicates_restored_rows.py`.
