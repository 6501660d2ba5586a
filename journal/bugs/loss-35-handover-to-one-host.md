# LOSS-35: a drain left all copies of a pinned epoch on one host

A review of the code found it.

**Symptom.** On two hosts, after several drains, the loss of one host made the reads of pinned epochs wait or fail with
`40001`. The latest epoch was not affected.

**Cause.** `ChunkHandover` copied to the first three holders of the latest checkpoint, whatever their hosts. With two
hosts, a checkpoint keeps naming its former holders, so those three could share a host.

**Fix.** `HolderSelector.selectHolders` takes one holder of each failure domain, and adds workers of further domains up
to the usual three copies.

**Cost.** A drain can copy a whole chain to a worker that had none of it.

**Test.** `reproductions/recovery/drain_leaves_pinned_epoch_on_one_host.py`.
