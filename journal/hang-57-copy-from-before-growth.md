# HANG-57: a coordinator's copy from before `add-coordinators` hides the other coordinators (open)

An independent tester of the coordinators found it.

**Symptom.** One coordinator grew to three, and all three stopped. The first then started alone from a copy from before the growth, and stopped correctly.
The other two started with their current directories, and elected no leader. No data was lost.

**Cause.** If the copy's term has reached the group's, `CoordinatorList.addReport` replaces the addresses with the copy's list, before any registration has
checked its history. The running log server then sends its witness report only to the first coordinator.

**Not attempted.** A node could shorten its list only after a registration. That changes how every node follows `remove-coordinators`.

**Workaround.** Start the first coordinator with an empty directory and `--join`.

**Test.** `reproductions/operations/copy_from_before_growth_hides_coordinators.py` is an expected failure.
