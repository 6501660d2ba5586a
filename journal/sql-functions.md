# SQL functions

**Problem.** `CREATE FUNCTION` gave `0A000`, so a formula such as a distance was pasted into each view.

## Where a function is stored

| Option | Verdict |
|---|---|
| A new kind of catalog entry | Needs its own staging, publication, conflict checks, dependencies, `CASCADE`, owners, backup and restore. Not built |
| A third kind of view beside `View` and `PlainView` | Every switch and cast on the two kinds gains a case that does what the plain view's does. Not built |
| A `PlainView` with a `FunctionSignature`, named `f(integer, text)` | Chosen. All of the above applies unchanged. The cost: lists of relations must omit functions (`listTablesAndViews`), and the two share one namespace |

## Inlining

The body is bound like a view's query, with a placeholder column for each argument that reads a column. A plan that is only a projection of
the single row becomes an expression; any other becomes a scalar subquery with `LIMIT 1`, or a lateral input in `FROM`.

- Binding the arguments as an outer scope was rejected: `count($1)` in a body would be an aggregate of the caller, and a grouped caller must
  rewrite whole arguments, which `Clause.Step` does only when the plan is assembled.
- Computing the arguments in a projection below the subquery was rejected: `CASE WHEN w <> 0 THEN f(100 / w) END` would divide for every row.
- `f1(n) = f0(f0(n))` doubles the depth at each level, and `f0(n + n)` the size, while the text stays short. So the size and depth
  are counted after substitution, and such chains fail with `54001`.

## Which overload a stored text means

The dependency ids are not enough. They include the functions that other functions call, so a replaced body can bring in a better overload
than the one that the view was planned with. Each call of the text itself therefore has an `InputBinding` without columns, and only those are candidates.

## Replacement

Keeping the old body in running views would break the rule that a view equals its query. Refusing, as for plain views, would
make functions useless in deployments. `ViewReplacement` already copies plain views between materialized ones, so it now accepts a function as the root.

## Privileges

PostgreSQL checks a body against the role that runs the query. A materialized view has no such role, so its owner is the caller. That alone lets the
owner of a function replace its body and read any table through an administrator's view. So the function's owner needs the privileges too,
and every plain view in a body is a security barrier.

## Unfinished or untested

- `has_function_privilege`, `pg_get_functiondef`, psql's `\df` and `information_schema.routines` are missing.
- A call that falls back to a built-in overload binds its arguments twice, so about 15 nested calls of an overloaded built-in name reach the limit of `54001`.
- No test covers concurrent replacements of a function, a fault during one, a dependent with a sink or removed input, or a drop that an early commit defers.
- No random comparison with PostgreSQL generates functions; `tests/sql/test_sql_functions.py` has fixed cases.
