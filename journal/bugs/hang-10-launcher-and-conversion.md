# HANG-10: `cluster start` and the conversion of a log server after a membership command

An independent tester of the operator's tools reproduced both.

**Symptom.** `cluster start` did not return after a removal of members. A single log server that was converted
after `add-log-group` stayed alone in the layout, so its loss stopped its partitions.

**Cause.** The launcher waited for removed members to be `ALIVE`, but they are `DRAINING`. After a command,
registrations no longer changed the layout at all.

**Fix.** `DRAINING` counts as ready. The registration of a single server that lists a group sets that group's members.

**Cost.** None.

**Tests.** `launcher_start_after_removal.py` and `conversion_after_add_log_group.py` in `reproductions/operations/`.
