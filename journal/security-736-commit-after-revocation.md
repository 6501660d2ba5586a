# SECURITY-736: COMMIT ignored most revocations

**Found by** a tester of the clients.

**Symptom.** A block committed its writes and definitions after it had lost the membership behind `SET ROLE`, `USAGE` or `CREATE` on the schema, `CREATEROLE`, or the owner's privileges for a `GRANT`.

**Cause.** The commit had its own short list of checks.

**Fix.** `Authority` reports each `Requirement` on which a statement's checks rely, and the commit repeats those that the committed catalog met at the time. The others are grants of the transaction itself.

**Test.** `tests/privileges/test_revocations.py`.
