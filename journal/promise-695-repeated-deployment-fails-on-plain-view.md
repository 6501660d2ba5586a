# PROMISE-695: an identical plain view cannot be repeated (open)

**Found** by a tester of `4c728174`.

**Symptom.** An identical `CREATE OR REPLACE VIEW` fails with `0A000` if a materialized view reads that view.

**Cause**, from the source. The replacement is refused without a comparison.

No fix has been tried.

**Test.** `reproductions/clients/repeated_deployment_fails_on_plain_view.py` is an expected failure.
