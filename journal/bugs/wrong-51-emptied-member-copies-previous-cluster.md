# WRONG-51: an emptied log server brought a previous cluster's rows into a new one

A review of the fix of [WRONG-28](wrong-28-restore-over-old-log.md) found it.

**Symptom.** A cluster was emptied one machine at a time. A new table then had a row of the previous cluster.

**Cause.** The first emptied log server caught up from its two old peers, which were still running. Its directory then had
their rows without their coordinators' position, so the new cluster accepted it.

**Fix.** A log server with an empty or copied directory follows no leader before it has registered.

**Cost.** Such a server does not catch up while it reaches no coordinator leader.

**Test.** `reproductions/log/emptied_log_member_copies_previous_cluster.py`.
