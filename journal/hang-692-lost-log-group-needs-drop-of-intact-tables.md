# HANG-692: a lost log group recovers only after intact tables are dropped (open)

**Found** by a tester of `4c728174`.

**Symptom.** A log group that has lost its disks stays `QUARANTINED` after its tables are dropped, until those of the other groups are dropped too.

**Cause.** Not isolated.

No fix has been tried.

**Test.** `reproductions/operations/lost_log_group_needs_drop_of_intact_tables.py` is an expected failure.
