# PROMISE-49: a replacement failed on a row that its view skips

An independent tester of the core found it.

`CREATE OR REPLACE` without options failed with the error of a row that the view skipped under `on_error = 'skip'`.
The fix of [PROMISE-21](promise-21-replacement-resets-error-policy.md) gave the policy to the replacement only at the switch, so the
replacement was suspended while it caught up. It now starts with the old view's policy.

Test: `SchemaChangeTest.replacementSkipsExistingFailingRowsIfItKeepsTheErrorPolicy`.
