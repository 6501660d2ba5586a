# WRONG-20: LIMIT and aggregates sorted the elements of an array

An independent tester of the SQL saw `(SELECT x FROM unnest(a) x LIMIT 1)` return the least element, and `string_agg` over
`FROM t, unnest(a)` sort the elements. SQL leaves that order open, but PostgreSQL keeps it and queries rely on it.

## Cause

`OrderInheritance` used the positions of a set-returning function only for an aggregate or window directly above one call.

## Fix

`LIMIT`, `OFFSET`, `DISTINCT ON`, ordered aggregates and windows inherit the positions through joins, select lists
and `WITH`. Outer rows are ordered by their unique key, or else by the columns that the query uses, so the elements of one row stay
together. `VALUES` and `UNION ALL` have positions too. Stored plans are replaced.

Identical rows of a table without a key are numbered by a window, so they yield `a,b,a,b`. Below a `LIMIT` that would store every row,
and above a join it would block conditions. There the window numbers the copies of each element instead, directly below the operator that needs
the order. For `LIMIT n`, a top-N first keeps the rows with the first n distinct positions. A sorted `LATERAL` subquery numbers its own rows first (`lateral_limit_interleaves_identical_rows.sql`). The order after a further join with several matches
depends on PostgreSQL's plan, so there is none to match. For two rows `{9,7,8}`, joined with `(7,a), (7,b), (8,c), (9,d), (9,e)`, its `string_agg` gave
`aabbccddee`, then `edbacedbac` after `ANALYZE`, and `aabbccddee` again after rows without a match were added. Termflow gives the order of a
nested loop, `deabcdeabc`.

## Tests and cost

`limit_skips_first_array_element.sql`, `aggregate_reorders_unnested_elements.sql`, `limit_interleaves_elements_of_identical_rows.sql` and `PlannerCasesTest`. Such an operator stores the
position and the outer row's key with each element, and the window stores the outer rows.
