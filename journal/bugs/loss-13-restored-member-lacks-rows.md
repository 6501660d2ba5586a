# LOSS-13: a restored replica became ALIVE without some rows

An independent tester of the log found it.

**Symptom.** `cp -a` over a stopped follower shortened a row file, and left newer segments that refer to it.
When that replica was the last copy, reads failed with `XX001`.

**Cause.** Recovery compared only the end offset of each partition.

**Fix.** After every start, `StoreRepair` checks that the segments are consecutive and that each referenced
block has its header in the row file. It copies what is missing from a peer, and the replica is
`QUARANTINED` meanwhile. The repair only adds files and blocks. Truncating at the first gap would be simpler,
but could destroy the last copy of later rows.

**Cost.** Up to three small reads per block after a start. A check that has found nothing delays `ALIVE` by at
most 30 s, and then continues in the background. It was not timed on a large log.

**Tests.** `StoreRepairTest`, and `reproductions/log/restored_member_lacks_rows.py`.
