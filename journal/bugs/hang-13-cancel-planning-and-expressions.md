# HANG-13: statement_timeout and cancel ended neither planning nor an expensive expression

Independent testers of the clients and of the guards each found one half.

**Symptom.** With a timeout of at most 2 seconds, 26 nested `ROLLUP` subqueries were still being planned after 72 s, and `power` on 8,000 rows
was still running after 30 s.

**Cause.** Cancellation was checked only between batches and while waiting for other nodes.

**Fix.** `CancellationScope` binds the check to the statement's thread. The planner checks it in its traversals of plans and expressions. Functions
check it for each row, and inside one value where the work is the product of two lengths: patterns, substring searches, `trim` and `translate`.
It throws an exception of its own, because constant folding and the handling of failing rows swallow SQL errors.

With a timeout of 1 s, 490 comma joins, 450 scalar subqueries and a `CUBE` of 8 keys with 40 `count(DISTINCT)` each ended after 1.0 s, as a query and as a view.

**Cost.** One null check per row of a row function on workers, and a clock read on a frontend with a timeout; not measured. Without a timeout
or a cancel request, those plans take as long as before.

**Tests.** `reproductions/clients/timeout_does_not_end_query.py`, `reproductions/guards/planning_ignores_statement_timeout.py`;
`JdbcClientTest.timeoutEndsPlanningAndExpensiveExpressions`.
