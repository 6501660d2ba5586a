# HANG-57: a coordinator's copy from before `add-coordinators` makes running nodes forget the others (open)

An independent tester of the coordinators found it.

**Symptom.** One coordinator grows to three, and all three stop. The first starts before the others, from a copy from before the growth,
and stops with an error, as it should. The other two then elect no leader, although a log server runs. No data is lost.

**Cause.** `CoordinatorList.addReport` replaces the addresses by the copy's own on its `LeaderStatus`, before its history is checked.
The log server then probes only the copy, so the other two never receive its report. Since the fix of
[WRONG-69](wrong-69-older-copy-with-lower-term.md), a probe can stop the copy first; the script failed in 3 of 4 runs.

**What remains.** No fix was tried. The list could shrink only after a registration. Until then, start that coordinator
with an empty directory and `--join`.

**Test.** `reproductions/operations/copy_from_before_growth_hides_majority.py`, an intermittent expected failure.
