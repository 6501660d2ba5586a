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

**A whole machine.** With every role on the machines A, B and C, the witnesses are rolled back too
(`rolled_back_machine_loses_writes.py`). This file used to argue that no fix exists, from two histories:

1. C is cut off. B's disk is copied. A and B acknowledge a write. A and B fail, and B starts from the copy.
2. C is cut off. A and B lose power at the moment of that copy. B starts again, and A is destroyed.

B and C cannot tell them apart, which is true. The wrong step was that the second must resume. It has three failures, and waiting
there costs far less than losing a write in the first. What must resume is a power loss of all three, and B can tell that from
both histories if it has recorded that C was missing. So the leader sends a `ReplicationRecord` twice a second, on its own thread:

| Image of B | Evidence |
|---|---|
| From after C's failure | B's record lists only A and B as holders, so B waits for A |
| From before C's failure | C's record has a version that B had saved and now lacks |
| From within 2 s of it, or of a B that stayed stopped until then | None on the disks. The bytes equal those after a power loss of all three, or after B was down while C failed |

`model/rollback.pml` came first. Its first run found that the evidence for the second row needs two consecutive records of one leader, because
a new leader does not know what the members saved last. It also fails without the bound from the peers' committed entries: B can hear A,
end its wait, and then vote for C after A has failed. The peers' last entries would be a wrong bound there, because an
uncommitted one can vanish with its member and block every election.

**The third row.** It argued that a majority must resume after a power loss of all three. No promise needs that: every view has lost its members, and waiting
for the third machine, or for `accept-loss`, costs only time. A holder that has itself restarted therefore no longer confirms a disk, unless all members have answered or, for a
coordinator, a log server has kept running (`WitnessReport.isNewProcess`). A holder on the same host still counts, so a cluster on one machine resumes as before. That covers every image if C's processes have ended, including one of a machine that stayed stopped.
The cost is that a full outage from which one machine does not return needs one command. `test_group_waits_for_the_missing_machine[False]` and
`test_write_survives_an_undetected_rollback_of_the_only_coordinator` take the image immediately after C's failure, and both failed before.
At first any recovered holder counted. The second test then lost its write once: a log server on another host had recovered by its timeout, and confirmed the image before the third had
opened its log. A holder now counts only if its process has had a leader, or after `accept-loss`.

**Open: C keeps running.** These two histories leave B with the same disk, and C with the same disk and memory:

1. C is partitioned at time t, and B's disk is copied at t. A and B acknowledge a write and fail. B starts from the copy, and the partition ends.
2. A and B lose power at t, and B starts again.

In the second, C's views have no failed member and a quorum is back, so P4 requires that they go on. Nothing that A and B do after t reaches the copy or C, so recording the holders
before an acknowledgement does not help either. Only waiting for all three disks before each acknowledgement would, and that breaks P4 for a single failure.
It has no test. One run with a frozen C lost nothing, probably because its log server read the coordinators' positions from its socket when it resumed; a partition was not tried.

`copy_from_before_growth_hides_coordinators.py` killed all coordinators half a second after one was added, and the group waited, because
no record listed that member yet. A member therefore counts as recovered only once it is a holder, which takes up to a second longer.

Options that were not taken:

- Recording the holders before each acknowledgement would close the interval after C's failure, but not the one before it, and adds a sync to a failover.
- Applying the wait to every log group. Replicated coordinators now keep the log's position through a rollback, so a log group
  still resumes without A. Only the coordinators wait, and a log server that has restarted together with the only coordinator on its host.
  At first the host alone decided, and `corrupt_raft_length_loses_writes.py` waited although the coordinator had never stopped.
- `accept-loss` as a SQL procedure. No login works while the coordinators wait, so it is a file in the node's directory.

A member that returned after such a loss used to have its entries overwritten. It now writes its commit position at each commit, without a sync, and
stops if a leader's term starts at or before it. Only entries that were committed in their own term count: Raft can commit an
older entry after a leader that lacked it.

That file has a fixed size. At first it grew with its varints, and a member whose file had lost the new size in a power loss did not start.

`accept-loss` at first required the witnesses' answer. With a single coordinator that was a circular wait: it answers only once the log server
of its machine trusts its disk. A log server with an intact directory now accepts the command before its registration, and still votes only after it.

The coordinators do not wait for the log servers before an epoch's commit.

**Cost.** A write waits for the slowest member, for at most 10 ms, and while one lags or is down for a commit
of the coordinators; with both down it fails with `40003`. For single-row inserts on one connection, with three
of each role on four busy cores, the median was 6.3 ms (6.9 ms before), and 6.8 ms with a member down (3.5 ms before); one run each. A catalog change waits for a sync on the log
servers. A restarted log group needs the coordinators before it elects, and a restarted majority of the
coordinators needs a log server. The formats are `COORDINATOR_STATE` 5 and `COORDINATOR_POSITION` 3.

**Tests.** `VoteGuardTest`, `RollbackTest`, `ReplicationStoreTest`, `tests/durability/test_machine_rollback.py`, and in `reproductions/log/`: `restored_member_loses_writes.py`,
`remounted_directory_loses_writes.py`, `rsync_restore_loses_last_write.py`,
`restore_after_power_loss_loses_write.py` and `restored_coordinator_loses_table.py`.
