# HANG-25: with two hosts, a checkpoint holder had no substitute

A developer found it in the simulator, from a lead about a partition that stalled a view for 27 s.

**Symptom.** With two live hosts, a partition between two workers stalled views for 30 s, even after they had moved.
A frozen holder stalled views without a task on it until it was degraded or dead.

**Cause.** A task had one candidate per failure domain, and needs a copy in the other domain.

**Fix.** With two live hosts, `HolderSelector` adds two more workers of the other host. Two copies can then share a
host more often, so a drain now counts the domains of the remaining copies, and not their workers.

**Cost.** Such a substitute can also get the standby of a large task.

**Unchanged.** A view with a task on every worker waits about 10 s for a broken link, because it must then give up a task.

**Test.** `WorkerPartitionTest`.
