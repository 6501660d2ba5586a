# WRONG-680: after a reset, a view on a view committed two prefixes of one table

**Found** by an independent tester. Six views counted a table both directly and through another view. After one killed worker of 256 MB, each committed an epoch
with counts such as 600,149 and 600,164. `9ed61b1f` has it too.

**Cause.** A restoring task tried to prefetch at every barrier, with that barrier's input. If memory was short at the first barrier and free at the second, the first epoch
read its tables to the second barrier's offsets. The coordinator merged the acknowledged offsets with the required ones, and never compared them.
Views on a PostgreSQL source get required offsets in the same way, so their tasks could end at different commits of the source, and a sink delivered the wrong epoch.

**Fix.** The prefetch takes the oldest waiting barrier, and the epoch checks that it has the prefetched input. The coordinator ends the term if an acknowledged offset differs
from a required one, so a similar defect, or a worker of `4c728174` during an upgrade, costs a reset.

**Tests.** `SlowRestoreTest` fails for 3 of 3 seeds without the fix. `TermControllerTest` covers the comparison.

**Wrong guesses about the test.** Many dependent views alone did not reach the bug: their first barrier usually repeats the committed offsets, so they fetch nothing and memory is never short.
Views two levels deep did not either, because their inputs had not advanced by the second barrier. It takes views on tables that fetch, a slow log server, and dependents of an input that does not reset.
