# HANG-57: a coordinator's copy from before `add-coordinators` hides the other coordinators

An independent tester of the coordinators found it.

**Symptom.** One coordinator grew to three, and all three stopped. The first then started alone from a copy from before the growth, and stopped correctly.
The other two started with their current directories, and elected no leader. No data was lost.

**Cause.** If the copy's term has reached the group's, `CoordinatorList.addReport` replaces the addresses with the copy's list, before any registration has
checked its history. The running log server then sends its witness report only to the first coordinator.

**Wrong guess.** The cluster id was expected to fix this, but the copy has the same id.

**Rejected.** Shortening the list only after a registration: a restarted frontend can register with the copy while the log servers are down.

**Fix.** `CoordinatorList` keeps the addresses that a report has removed, and a search for the leader probes them too once it has lasted 2 s. The cluster id
makes that safe if another cluster has such an address by then. Each start of the copy raises its term, so the term of a single coordinator no longer
outranks that of a group, unless the node has witnessed it.

**Tests.** `reproductions/operations/copy_from_before_growth_hides_coordinators.py` and `CoordinatorListTest`.
