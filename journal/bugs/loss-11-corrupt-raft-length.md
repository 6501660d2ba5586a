# LOSS-11: a corrupt length cut off acknowledged Raft entries

A review of Ratis's use suspected it, and an independent tester of the log reproduced it.

**Symptom.** One bit of a record's length changed. The member removed that record and all later ones as a
torn write, and elected a member that had missed them.

**Cause.** The length pointed into the zeros after the last record, which is how a torn write looks.

**Fix.** `RaftLogFiles` looks for the true length at the end of each of the entry's fields. If the checksum
matches there, the node stops with `XX001` and leaves the file alone. A zeroed sector or a deleted segment
cannot be told from a torn write locally; [the recorded entry](loss-12-older-member-votes.md) keeps such a
member from electing a shorter log.

**Cost.** None.

**Tests.** `TornWriteTest.damageToAnyBitOfALengthIsReportedAndNotRemoved`, and
`reproductions/log/corrupt_raft_length_loses_writes.py`.
