# Expiring rows by group, by pane or by row

## Problem

All bounded state comes from predicates on `now()`. The direct plan stores every row in a temporal
filter and retracts it when it expires. Each event is then stored, checkpointed and aggregated
twice, and `min` and `max` need every value of a group.

## Design

`TemporalBounds` solves a comparison for `now()`, giving `validFrom <= now() < expiry`. It inverts
shifts by constants, `date_trunc`, `date_bin` and casts, so `d = current_date` and
`now() - t < INTERVAL '1 minute'` qualify too. The physical planner does not enforce the expiry
where the predicate stands. It carries it through filters, projections and unions to the next
stateful operator, which picks the cheapest exact form:

| Next operator | Condition | Form |
|---|---|---|
| Aggregate | the expiry is a function of the keys | the group expires as a whole |
| Aggregate | otherwise | one-second panes, merged by a second aggregate on the same task |
| DISTINCT | append-only input | only the latest pane of each value is stored |
| Top-N | append-only, and the order is the expiring column descending | rows beyond the limit are discarded |
| Join, window | always | the operator's own table expires the row |
| Any other | | a temporal filter |

Epoch times are whole seconds, so `now() < x` equals `now() < ceil(x)`, and a pane is the expiry
rounded up. The tests place events on a second and one microsecond to either side of it.

## What does not qualify

Subtracting months is not monotonic: 31 March 00:00 maps to 28 February 00:00, before the image of
30 March 12:00. Days and local time are not monotonic in a zone whose offset changes. Those
predicates, and every other use of `now()`, join with the clock. That is exact, but revisits every
stored row whenever the value changes, on one task.

A pending expiry means that an expression can meet a row that has already expired. If the
expression can fail, a stateless filter drops such rows first.
