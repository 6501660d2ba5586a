# WRONG-40: a view definition succeeded with an incomplete result

**Found by** a review of `ViewReplacement`.

| Symptom and cause | Fix | Test in `SchemaChangeTest` |
|---|---|---|
| `CREATE MATERIALIZED VIEW IF NOT EXISTS` checked only the name, so a retry returned while the view was still loading | It waits for the existing view, and creates one if that is dropped meanwhile | `createIfNotExistsWaitsForTheExistingView` |
| A replacement checked only the old view's tables for removed rows | It warns of a newly read table, as `CREATE` does | `replacementWarnsOfRemovedRowsInANewInput` |
| After a retryable failure, a replacement left the old views paused until the timeout, to avoid waiting for the coordinator | It ends the pause without waiting | None; found by reading, and not reproduced |

**Cost.** `IF NOT EXISTS` takes as long as a `FLUSH` of that view.
