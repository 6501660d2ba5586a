# WRONG-13: wrong types and values

Found by independent testers of SQL and of the operators. Each file is in `reproductions/sql/`, and
`differential/types.sql` has further inputs.

| File | Cause | Fix |
|---|---|---|
| `default_uses_creation_time_zone` | `CREATE TABLE` folded casts from and to `timestamptz` | They stay calls in a default |
| `boolean_array_to_text_array` | An assignment went through the array's text, which has `t` | The elements are cast first |
| `lag_default_type` | The default got the first argument's type and modifier | They get their common type |
| `any_array_resolved_as_in_list` | `IN` converts its items to `real` or `char` | The value is widened first, as the operator does |
| `set_operation_chain_types` | All inputs of a chain had one type | The chain is split where the type becomes inexact |
| `variance_rounds_to_15_digits` | The cast to numeric keeps 15 digits | The shortest decimal that identifies the double |
| `sample_variance_of_one_nan` | NaN took precedence over NULL | PostgreSQL's order of checks |
| `variance_underflow_suspends_view` (HANG-11) | The cast of the result failed below the smallest double | It yields 0 |
| `nullif_shifts_skipped_local_time` | The result was converted back from `timestamptz` | An overload returns the first argument itself; a `CASE` doubled it at each level of nesting |
| `to_char_of_real_shows_extra_digits` | No overload for `real` | One with 6 digits |

Stored views with one of these constructs have a `PlanDefect`. A default that an earlier release folded is stored without its
SQL text, so it keeps its value.

`SET bytea_output = 'escape'` was accepted and ignored (`reproductions/dataflow/bytea_output_is_ignored.py`). It is now
refused, like the other output styles: a cast to text is evaluated on log servers and in stored plans, which know no session.
