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
