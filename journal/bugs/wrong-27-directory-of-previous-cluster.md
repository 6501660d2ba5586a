# WRONG-27: a worker's directory from a previous cluster was accepted

An independent tester of the operator's tools reproduced it.

**Symptom.** A cluster with three coordinators was created again from a backup. One worker returned with its
old directory, and its chunks replaced the restored view's state without an error.

**Cause.** A directory was tied only to `--cluster-id`, whose default is a constant. Only a single
coordinator gave its leaderships random ids, and chunk names repeat after a restore.

**Fix.** A leader of replicated coordinators commits a unique id with its first registration. Workers and log servers already saved the id with the
coordinators' position, and `RegistrationCheck` now refuses a position that `LeaderHistory` lacks.

**Failed attempt.** An entry of its own at each change of leader shifted the schedule of every seeded
simulation, and `HostFailureTest.silentHostLosesItsViews` took 655 ms against its limit at the time,
650 ms. That limit depended on the seed: without the entry, 5 of 24 seeds exceeded it, and with it 13.

**Directories without an id.** Replicated coordinators of earlier releases had no ids, and the coordinators keep only the last 256.
Such a directory must have registered before: `NodeTable` knows each node's storage id, and the last 4,096 replaced ones.
`NODE_IDENTITY` 2 tells a new directory from one of an earlier release. No test runs 256 elections.

**Cost.** At most one more change per leader. A directory of an earlier release that never registered, or that was replaced
before the upgrade, may have to be emptied.

**Tests.** In `reproductions/operations/`: `worker_of_previous_cluster_serves_old_state.py` and `second_release_worker_joins_new_cluster.py`.
