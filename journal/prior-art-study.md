# What seven engines taught us about scoped recovery

## Problem

One accepted stale request makes a view silently wrong, and one reset that never ends takes it
away. Before designing the protocol we read a study of RisingWave, Flink, Kafka Streams,
Materialize, Hazelcast Jet, Arroyo and Feldera, with 25 bugs that they had.

## Conclusions

1. None of them isolates both commit and recovery per view. Flink restarts regions but checkpoints
   per job. RisingWave recovers per database but commits through one shared task. So each view gets
   its own term, epochs and commit, and there is no "reset everything" path to fall back on.
2. A fencing token must be ordered and as narrow as the unit of recovery. A random id cannot tell
   an early request from a stale one, so RisingWave has to wait for every reset acknowledgement.
   With a counter, the receiving worker decides alone and no reset waits for an old term.
3. The token must be durable before it is sent, and checked in the same step as the commit. Terms
   and commits are therefore records of one Raft log.
4. Most bugs were old continuations acting on new state: cleanup, timers, late replies. So a term's
   objects (`Task`, `TermDriver`) are created for it and discarded with it, and are never reused.
5. Refusals that go through the coordinator pile up in a storm. Ours are counters at the worker.
6. Detection dominates recovery time at default settings (22 to 60 s). A closed connection is a
   signal at once, and silence after one second.
7. Restoring "something older" when a checkpoint is missing hides data loss. We restore exactly the
   committed epoch, or wait, or suspend.

[prior-art-bugs.md](prior-art-bugs.md) gives the test for each of the 25 bugs.
