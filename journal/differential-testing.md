# Comparing the SQL with PostgreSQL

## Problem

The operators and the planner were tested against the project's own models, and an untyped fuzzer
over three integer columns. Nothing covered the types, the window frames or the real processes together.

## Design

- The generator only writes queries that have one answer: every order that selects rows is total,
  floats are dyadic, inexact results are rounded, and no expression exposes the scale of a numeric.
  Results are compared as text first, and by value only if that fails, so the second count stays visible.
- In process, PostgreSQL executes the writes and the harness diffs its tables. That avoids a second
  implementation of UPDATE, and costs about 50 ms of CPU per query for 8 epochs and 2 one-off runs.
  82% of the allocation is the 4,096-row buffers that each restored operator creates.
- A cluster needs seconds per seed, so it gets few seeds. It still found the worst defect.

## Defects

| Found by | Defect | Fix |
|---|---|---|
| Cluster, seed 1 | A view that parsed jsonb stopped every worker that ran it, because the workers' trimmed class path lacked jackson-core | The library stays on the class path |
| In process, seed 273 | Two window functions with one order, and a subquery between them, paired duplicate rows differently | One step per order; subqueries in window arguments move before it |
| Review | Two references to a `WITH` query could choose different rows among ties | A query with several references gets all its columns as tie breakers; one with a single reference keeps its column pruning |
| Review | `(SELECT sum(a / b) ... WHERE t.k = u.k)` failed for a key that no outer row had | Such a subquery joins the outer keys first |

The last fix stores the subquery's input rows, where the usual plan stores one row per key. It therefore
applies only to division, casts from text, logarithms, roots and nested scalar subqueries, not to
overflow. Conditions, including the comparison of `IN`, are still evaluated before the join; that, and
PostgreSQL's skipping of a join input when the other is empty, explain the remaining errors that were read.

Wrong guesses: the operators under retraction and rescaling were the expected source of wrong answers,
and gave none. The hang of the first cluster run looked like overload, and was the missing class. A first
`char(n)` "wrong answer" was the comparison's: `'a'` and `'a  '` are equal values.

One early run exhausted a 6 GB heap with 30 small views in memory, on a generator that has since changed.
The query was not identified. Operators allocate their buffers eagerly, and a plan can have 20,000.

## Runs

The machine had a load average of 100 to 200, so the runs were split over two builds.

| Seeds | Queries | Equal text | Equal values | Both failed | Only PostgreSQL failed | Only Termflow failed | Too large | Wrong |
|---|---|---|---|---|---|---|---|---|
| 1 to about 972 | 9,720 | 9,544 | 20 | 105 | 36 | 11 | 3 | 1 (seed 273) |
| 973 to 2000 | 10,280 | 10,081 | 39 | 111 | 22 | 14 | 12 | 1 (seed 1935) |
| 1 to 11, on a cluster | 110 | 109 | 0 | 0 | 1 | 0 | 0 | 0 |

"Too large" includes one query per run that Termflow refused: one for the harness's limit of 256 MiB of
state, and one for the limit of 20,000 operators. Seed 273 passes after its fix.

Seed 1935 is PostgreSQL 15's defect, so a run that includes it still exits with status 1. With
`WHERE x = 1` below `GROUP BY CUBE (y, x) ORDER BY x DESC NULLS LAST`, its planner drops the sort key as
constant, although the grouping sets make it NULL. It returns 1, NULL, NULL, 1, and `LIMIT 3` keeps the
wrong rows.

The first sqllogictest sample had no wrong answer, but 319 of its queries (1.05%) were refused because
they read a `CREATE VIEW`, which was [added later](plain-views.md). `UNIQUE` needs a second index on the
log server, and is still refused. [sql-testing.md](../docs/sql-testing.md#the-sqllogictest-corpus) has
the current counts.

## The run before the first release

`bin/termflow-differential 5001 2000` on commit 8df1319: 20,000 queries, 41,785 resets and 197,928 compared
results, with no wrong answer. One query was refused for its size, and 29 divided by zero only in Termflow.
