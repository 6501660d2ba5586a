# WRONG-732: a replacement that differed was discarded as unchanged

**Found by** a tester who built an application.

**Symptom.** An added cast was lost, so the view divided integers after its input changed its type. A view that was moved to another plain view with the same query
was dropped with the former one, and stayed readable after its owner had lost `SELECT` on the new one.

**Cause.** Only the bound plans were compared, but the stored text is what later replacements, drops and privilege checks use.

**Fix.** Both texts must also have the same references, which the binder records, and the same syntax apart from names (`QuerySyntax`).

| Option | Result |
|---|---|
| Keep the state, and store the new text | Not built. A view's id must exceed those of its inputs, which a new plain view breaks, and a concurrent replacement of an input copies the earlier text |
| Record only the casts that the binder omits | Misses literals, and the position of a cast among equal expressions |
| Compare the tokens | Would replace a view after `RENAME COLUMN`, which retention can make impossible |
| Compare the syntax without names, and what the names mean | Chosen |

**Cost.** Such a statement now rebuilds the view, or fails with `55000` if retention has removed its input.

**Tests.** `tests/retention/test_unchanged_definition.py`; `test_replaced_view_needs_the_privilege_on_its_new_input` in `tests/privileges/`.
