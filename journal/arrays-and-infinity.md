# Arrays and infinite timestamps

## Arrays

The rejected options were not built.

| Question | Choice | Rejected |
|---|---|---|
| Type | One `TypeKind` per array type | An element type inside `DataType`: overloads, casts and OIDs all select by kind, and each would lose it |
| Value | One byte string with an offset per element, so operators, the log and checkpoints need no change, and a subscript takes constant time | The text format, whose order is not the SQL order |
| Numeric elements | Always in the unconstrained encoding, so that equal arrays of `numeric(9,2)` and `numeric` compare without a cast | The column's 64-bit encoding |
| `= ANY($1)` | Still bound again with the value, so that it becomes `IN` and a key lookup | The general kernel, which compares every pair |

Two first versions were slow on 200,000 rows and 2,000 elements (single runs on a loaded machine):

| Query | First | Now | Change |
|---|---|---|---|
| `ARRAY[id] <@ $1` | 39 s | 0.32 s | A constant array is sorted once per batch, not per row |
| `id = ANY(ARRAY(query))` | 4.6 s | 0.23 s | It is a semi-join |

`array_agg`, like `string_agg`, computes a changed group again, so a change costs the group's size.

## Infinity

`infinity` is the day 50,000,000, beyond the last valid date, and not `Long.MAX_VALUE`. Comparisons,
expiry, panes and range joins then work unchanged, and no difference overflows. Only the kernels that
shift, truncate or convert a value test for it, once per batch on their fast paths.

The cost was unexpected: subtracting timestamps can now fail, so the planner no longer evaluates it
before a join. Comparing the plans of five workloads showed that `max(event_time - promised_time)` lost
its aggregation before the join, and kept one row per event instead. Leaving the subtraction marked as
infallible would fail views on rows that their join discards. Instead `min` and `max` replace the
error by a value that always becomes the extreme, and fail when they convert the result. All plans of
those workloads then kept their shape. A `sum` or `avg` of such differences still runs after the join.

4,000 generated queries with infinite values in their tables gave no wrong answer. In 32 only PostgreSQL
failed on a subtraction, and in 8 only Termflow. Such failures end a query's comparison, so the generator
omits these values, and `differential/types.sql` covers them.
