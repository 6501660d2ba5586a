# PROMISE-26: a batch of upserts exceeded an unlisted limit

An independent tester of the clients found it.

**Symptom.** An `executemany` of 60,000 upserts with 30 columns got `54000` in a block, and committed in parts outside one.

**Cause.** Every execution stored and sent the same `ON CONFLICT` expressions, of which a transaction may have 16 MiB.

**Fix.** Consecutive equal upserts share their expressions, and the log client sends them once. The limit on different expressions remains, and is now listed.

**Test.** `reproductions/clients/upsert_batch_exceeds_unlisted_limit.py`.
