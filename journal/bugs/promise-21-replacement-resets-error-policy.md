# PROMISE-21: a replacement reset `on_error`

An independent tester of the core found it.

`CREATE OR REPLACE` without options kept `parallelism` and `state_limit`, but returned to `on_error = 'suspend'`, because
the binder could not tell an absent option from its default. It now can, and the old view's value is kept.

Test: `reproductions/recovery/replacement_resets_error_policy.py`.
