# WRONG-27: a worker's directory from a previous cluster was accepted

An independent tester of the operator's tools reproduced it.

**Symptom.** A cluster with three coordinators was created again from a backup. One worker returned with its
old directory, and its chunks replaced the restored view's state without an error.

**Cause.** A directory was tied only to `--cluster-id`, whose default is a constant. Only a single
coordinator gave its leaderships random ids, and chunk names repeat after a restore.

**Fix.** A leader of replicated coordinators commits a unique id with its first registration. Workers and log servers already saved the id with the
coordinators' position, and `RegistrationCheck` now refuses a position that `LeaderHistory` lacks.

**Failed attempt.** An entry of its own at each change of leader shifted the schedule of every seeded
simulation, and `HostFailureTest.silentHostLosesItsViewsSoonerThanOneWorker` took 655 ms against its limit of
650 ms. That limit depends on the seed: without the entry, 5 of 24 seeds exceed it, and with it 13.

**Remaining.** A directory without an id is accepted: one that last ran with replicated coordinators of an
earlier release. So is one whose position precedes the 256 leaderships that the coordinators keep.
`reproductions/operations/second_release_worker_joins_new_cluster.py` is the expected failure of the first case, in which the
restored view serves the old worker's rows. The second case has no script, because it takes 256 elections.

**Cost.** At most one more change per leader. No format changes.

**Test.** `reproductions/operations/worker_of_previous_cluster_serves_old_state.py`.
