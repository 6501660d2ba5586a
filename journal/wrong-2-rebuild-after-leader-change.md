# WRONG-2: after a change of leader, a dependent that waited for its rebuild committed an empty state

**Found by** an independent tester of recovery. After the loss of all checkpoints and a kill of the leader, dependents served 0 rows for a prefix
of 1,000 orders. The tester also predicted a variant that stays wrong for good: only the dependent's checkpoint is lost, while its input's holders are down.

**Cause.** Only the leader that deployed a term knew that its tasks were empty. The next leader adopted them, and sent the changes since the committed epoch.

**Fix.** A worker's registration states whether each task was deployed for a rebuild. A leader that adopts such a task before its term's first
commit starts a new term, before any barrier.

What else a leader knows only in memory:

| State | A new leader |
|---|---|
| Open barriers, with their times and input epochs | Adopts them from the tasks, pins them again, and resets the view on a contradiction |
| Acknowledgements and task failures | Receives them again from the tasks |
| Candidate epochs of inputs, cuts and their targets | Starts from the served epochs. An adopted barrier whose chunks are gone cannot be read, so it gives no result |
| Backlogs, freshness and load | Affect only pacing and `staleness_ms`; `FLUSH` uses committed offsets |
| Planned moves, standbys and holder policies | Chooses them again. A deployment names the committed epoch, whichever copy restores it |
| Backoffs, avoided workers, memory demand, checkpoints in doubt | Learns them from the next failure |
| Waiting `FLUSH`es and subscribers | Their frontends repeat the requests |

**Existing damage.** Nothing stored tells a damaged state from a correct one, and the history of resets does not name a rebuild. Each view on views of `1c89524` or `6d0b823e` therefore has
the defect `UNRECORDED_REBUILD`, and is replaced. If it also reads a table whose rows retention has removed, its reads fail until it is replaced or accepted, although most such views are correct.
That was rejected before `allow_defective_plan` existed.

**Cost.** A change of leader restarts a rebuild, as the view's first timer already did.

**Tests.** `reproductions/recovery/rebuilding_dependent_commits_empty_state.py`;
`CheckpointLossTest.dependentThatWaitsForItsRebuildStaysExactThroughAChangeOfLeader` for the permanent variant. `tests/sql/test_defective_plans.py` for existing views.
