# Equal values, optimization fences and large batches

The query generator avoided every expression that shows a value's representation, every fence and every large
value, so it missed the faults of those kinds. It now also instantiates whole-query templates.

**Equal values.** A decorrelated subquery was computed once per outer value, and '1 month' equals '30 days'. Its
domain now has the value's text as a further key, which needs no new operator or stored format. Two differences
that the new templates reported were not Termflow's: PostgreSQL 15 pushes a filter that distinguishes 1.0 from
1.00 below a window that is partitioned by it, and it swaps the inputs of `INTERSECT`.

**Fences.** Stopping every condition at `MATERIALIZED` would also stop the predicates on `now()` that bound the
state. Only conditions that can fail stop, including those on a column whose definition inside can fail.

**Large batches.** The size of a result is not known before it is computed, so a batch that exceeds the limit is
repeated in slices. With a limit of 64 MiB, the failed attempts and finished slices of one step added up to a
statement's 512 MiB. The limit is now that of one value, and each slice releases its reservation.

## Plans that the first release stored

A view keeps its plan, so the corrections did not reach stored views. Data written by the release shows three
defects in results: a count of 1 instead of 2 from a shared subquery, 1.0 for 1.00 from `INTERSECT`, and a zero
variance with 20 decimal digits. `EXCEPT` without `ALL` was right in that test. A missing fence only causes a visible
error, the `string_agg` defect prevented the view's creation, and batches are split at run time.

| Detection | Verdict |
|---|---|
| Plan again and compare | Alone, it also selects every view that a newer optimization changes |
| Recognize the defects in the physical plan | A domain is an ordinary aggregate and join there |
| Plan again, and let each corrected rule record that it applied | Chosen, with a planner version in the plan |

The subquery rule records the defect only if an expression can distinguish representations, so the common
`b.price > a.price * 2` is not selected. The test is on the query, not on its data.

The repair is the existing replacement, run by a frontend because the coordinator has no planner. Without the
input, no repair is exact: the old state has already merged the values. Refusing reads would lock away the only
trace of the removed rows, for a defect that most data never triggers, so those views run on and warn every
reader. The dashboard and `view_has_error` come from the coordinator and do not show that warning.
