# Proofs about removed rows

**Problem.** Under active retention, two views with 5 s windows that were created 3 s apart could not be joined, and an input of a join could not be replaced.
The query alone proves nothing, because a removed row can be dated in the future ([PROMISE-27](bugs/promise-27-windowed-view-on-two-ranges.md)).

**Design.** The planner stores, for each scan, by how much `now()` must exceed a time column for a row to have no effect (`InputWindows`). The log stores the greatest value of each
time column for ranges of offsets (`RowTimeHistory`). A view whose paths start at different offsets commits, but is unreadable until a frontend has combined both and recorded the result.

| Question | Options | Choice |
|---|---|---|
| When the log finds the maxima | When retention removes the rows; at the write | At the write, from columns that are in memory. At the removal the leader would read every row from disk again, an estimated 50 MB/s at 2 million events/s, and could not free a full disk at once |
| One maximum, or one per range | | Per range, 256 per partition. With one, a single row dated 2038, or any row of an earlier release, would block every proof on the table for good |
| Keeping a row until its timestamps have passed | | Not built. Retention removes prefixes, so one row would keep all later ones. Such a row now blocks only the statements whose result it can change |
| Which plan is analyzed | Physical; the binder's | The binder's, once, at planning. Expiries are spread over many physical operators, and binding a stored query again needs the names of a transaction's hidden views |
| Evaluating the predicate at the maximum, or bounding it | | Bounding. Days and casts in a zone with daylight saving are not monotonic |
| Who decides | The coordinator before the first commit; a frontend after it | A frontend, which reuses the error that upgraded views already report. The commit path stays free of requests to the log |

**An unchanged definition** is one whose stored text binds to an equal logical plan. Equal texts would miss a `*` or a name with a new meaning, and equal physical plans would
reset every view after a change of the planner. Tests that relied on an identical statement now say `WITH (rebuild)`.

**A wrong guess.** The first check let a view join two accepted views whose sets of starts were equal. An independent tester joined two that were exact from different ones of those starts. Sets now match only if they met in the same view.

**What remains.** Earlier releases recorded no maxima, so PROMISE-27 stays open; `allow_removed_rows` now accepts such a view without a rebuild.
