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
log server, and is still refused. [sql-testing.md](../docs/internals/sql-testing.md#the-sqllogictest-corpus) has
the current counts.

## The run before the first release

`bin/termflow-differential 5001 2000` on commit 8df1319: 20,000 queries, 41,785 resets and 197,928 compared
results, with no wrong answer. One query was refused for its size, and 29 divided by zero only in Termflow.

## Pipelines and failing rows

Three wrong answers in new planner rules had been found by chance. Templates reach each rule once, with tame
values, and a view's check ended at its first error. `--pipelines` gives every relation the same four columns, so
any rule can read any other, and follows views through their errors. Of its first 2,000 plans, 297 had an eager
aggregate, 47 an eager top-N, and 11 the rarest operators.

| Defect | Found by | Correction |
|---|---|---|
| Two evaluations of a float sum differed, and a self-join on it returned 7 of 20 rows. A correlated subquery on such a sum counted 0 | Reading; generated floats are dyadic, so their sums are exact | Compared copies add in `numeric` |
| The same for `min` and `max` of 0 and -0, and for the ties of two `string_agg` | Reading; the zeros also in 1 of 7,850 random queries | The physically least value wins; all arguments break ties |
| A change of parallelism assigned a result row by the partition key it had before an update | 1 of about 95,000 pipelines | The translator completes such updates. The harness checks each row's task |
| `sum` of a table's interval over a join used `interval * count`, which rounds | Reading, and the first 2,000 pipelines | An exact product |
| A nearest join of two streams retracted pairs below a `rank() = 1` that was planned as append-only | 1 of about 180,000 pipelines | That top-N expects retractions |
| `ARRAY(SELECT ... FROM unnest(...))` lost its order if it contained a subquery | Random queries | The order passes through subquery expressions |
| Failing groups counted as a top-N's candidates, so `on_error = 'skip'` lost rows | Comparison with a new view | A third flag value |
| `count(expression)` omitted the error of an argument that cannot be NULL | Pipelines | The argument is evaluated |
| `GROUP BY a OR b` was not recognized inside another `OR` | Random queries | The key is nested again |

For the float sums, exact accumulators were not enough, because panes and partial sums round too, and two copies
can be planned differently. Sharing one evaluation needs plans that are not trees. Converting every sum of a shared
`WITH` query would slow `total > (SELECT avg(total) ...)`, and miss repeated text. So a pass traces which evaluations
meet in a comparison. It also covers sums over whole window partitions: the rule that turns those into aggregates
brought the defect back within an hour. The cost of the `numeric` sum was not measured.

Differences that were no defects:

- Errors only in Termflow are 0.1% of random queries. The examples that were read are a subquery under `CASE` or `OR`,
  a join input that PostgreSQL skips, a pair after the first match of `EXISTS`, a filter on a future row, and a sum of
  a group that a join discards. docs/reference/sql.md lists these kinds.
- PostgreSQL 15.20 returned other rows for a bound on `count(*) OVER w` with and without `OFFSET 0`. Termflow agreed with
  the fenced query, so the templates have the fence.

Sweeps ended with `OutOfMemoryError`, with a heap of 12 GiB and 8 threads, on a seed that passes alone in 3 GiB. Each
thread holds ten views with up to three tasks and their standbys. One template has 80 MB of values, and nested
subqueries gave plans of up to 2,354 operators, which allocated 117 MiB of scratch arrays per task and reported 0.8 MiB.
Workers and frontends did not count those arrays either; they now reserve 64 KiB for each operator beyond 64.
