# PROMISE-51: some views of `6d0b823e` could not be bound after the upgrade

An independent tester of the operator's tools found it, by comparing generated queries on both releases.

Such a plain view failed every read, and `restore` omitted it, or the materialized view with its query. As in
[LOSS-8](loss-8-stored-json-operator.md), stored text was bound by rules that had since been corrected to PostgreSQL's.

| Query | In a stored view it now |
|---|---|
| `integer UNION ALL '0.5' UNION ALL float8` | Combines all inputs at once if the literal is invalid in the type of the first pair |
| `lag(interval, 1, time)` | Casts the default to `interval` |
| `lag('literal', 1, varchar or char)` | Is `text` if only that gives the view its stored column types |

A client's own text keeps PostgreSQL's rules.

Cost: a stored query whose column types have changed, as after the replacement of its input, is bound twice.

Tests: `StoredQueryTest`, and `reproductions/operations/second_release_views_cannot_be_bound.py`.
