# SECURITY-737: a block read a pinned epoch after another frontend's REVOKE

**Found by** a review of the records.

**Cause.** A query on only pinned views did not ask the coordinator for the catalog's version.

**Fix.** It asks. An administrator continues after 1 s without an answer; any other role waits, as it does for every other read.

**Cost.** One request to the coordinator for each such query.

**Test.** `test_pinned_epoch_is_unreadable_after_a_revocation_on_another_frontend` in `tests/privileges/`.
