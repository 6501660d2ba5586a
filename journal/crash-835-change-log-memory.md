# CRASH-835, CRASH-836 and PROMISE-837: the memory of change logs

**Found by** a tester.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| CRASH-835 | The update of a row of 48 MB ended every frontend of 512 MB in turn | A row is never divided, and its estimate was capped at half of the budget | A change above a fifth of the budget keeps the sink `FAILING` until a larger frontend runs it |
| CRASH-836 | 2,000 subscribers that resumed from stored changes ended their frontend | Each fetched a write without a reservation | `ChangeLogReader` reserves every write in a `FrameMemory` |
| PROMISE-837 | One blocked sink with a wide row, or 171 with small ones, kept all others from delivering | Each held its worst case in one share while its target worked | A reservation shrinks to the fetched size. Wide rows, failing sinks and subscribers have their own shares |

**Wrong guess.** With only the limit, a change of 63 MB still ended a frontend of 512 MB. The writer copied the frame once more, and the recorder reserved three copies for four.

**Limits.** A blocked sink with a wide row can still delay another wide row, and about 85 sinks that block on full writes delay others until they fail. The waiting sink is then `FAILING` with that cause.

**Tests.** `tests/sinks/test_memory.py`.
