# LOSS-12: a member with an older directory voted without its entries

An independent tester of the log reproduced it in three ways: files overwritten in place, `rsync -r`, and
one start on an unmounted volume.

**Symptom.** The leader was down, one member had missed some writes, and the third had lost them in a
restore. The last two elected a leader after 5 s, and the writes were gone for good.

**Cause.** A member trusted its directory if the birth times of its files showed no copy. No local check
can tell an older directory from a crash at that time.

**Fix.** Nodes outside the group keep its latest entry, and `VoteGuard` votes for no log that lacks it.

- A log group acknowledges a write once every member has synced it, or the coordinators have committed its
  position (`AcknowledgementGate`). One older disk can then not hide it, whatever else fails with it.
- The coordinators send each entry's position to the log servers, which sync it before a catalog change is
  acknowledged. Every node reports its position when it looks for the leader.

Waiting for all members after every restart would need no such record, but a majority could then not
resume while one machine stays down. The birth times remain as a second check.

**Remaining.** With every role on the machines A, B and C, a write can be lost
(`rolled_back_machine_loses_writes.py`). No fix exists that keeps the other promises. Compare two histories:

1. C is cut off. B's disk is copied. A and B acknowledge a write. A and B fail, and B starts from the copy.
2. C is cut off. A and B lose power at the moment of that copy. B starts again, and A is destroyed.

If the copy is an image, B and C have the same bytes and receive the same messages in both, so they act alike. In the second they
must resume, because a majority has intact disks (P4, P7). In the first they then resume without the write. Refusing the
write instead would break P4 too, as only C had failed. Coordinators on other machines than the log servers tell the two apart.

For the same reason, no finite value of `VoteGuard`'s timeout of 5 s helps, and an infinite one stops the second history for good. The timeout does not replace
evidence: it applies only after the other role has reported, and gives the running peers time to answer.

The coordinators also do not wait for the log servers before an epoch's commit, or before the
[changes that must work without a log](loss-14-older-copy-of-single-node.md).

**Cost.** A write waits for the slowest member, for at most 10 ms, and while one lags or is down for a commit
of the coordinators; with both down it fails with `40003`. For single-row inserts on one connection, with three
of each role on four busy cores, the median was 6.3 ms (6.9 ms before), and 6.8 ms with a member down (3.5 ms before); one run each. A catalog change waits for a sync on the log
servers. A restarted log group needs the coordinators before it elects, and a restarted majority of the
coordinators needs a log server. The formats are `COORDINATOR_STATE` 5 and `COORDINATOR_POSITION` 3.

**Tests.** `VoteGuardTest`, and in `reproductions/log/`: `restored_member_loses_writes.py`,
`remounted_directory_loses_writes.py`, `rsync_restore_loses_last_write.py`,
`restore_after_power_loss_loses_write.py` and `restored_coordinator_loses_table.py`.
