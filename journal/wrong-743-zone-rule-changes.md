# WRONG-743: a stored window plan ignores a later change of its zone's rules

**Found by** a review of the records. Open.

**Symptom.** The planner solves a window on `now()` [for the zone's known transitions](windows-and-daylight-saving.md). If a new Java release adds a transition, or moves one to midnight, rows enter or leave the window up to an hour early or late around it.

**Designs**, none built. Planning each view again and comparing the plans also reports every other difference, such as a barrier that depends on the owner, and would make correct views unreadable.
A digest of the transitions in the plan would restrict that comparison to views whose zone has changed, but existing plans have none.

**Test.** None. It needs two time zone databases.
