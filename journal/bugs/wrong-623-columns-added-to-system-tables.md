# WRONG-623: columns that a release added to system tables changed stored views

**Symptom.** After an upgrade, a plain view with `SELECT *` on a widened catalog table failed with `42804`. One with a `NATURAL JOIN`, or with an outer column
whose name the table had gained, lost its rows without an error.

**Cause.** A plain view is bound again at each use. Only user relations had their columns recorded.

**Fix.** A view stores the version of the system tables, and `EarlierColumns` lists their column counts in each. Releases up to `9ed61b1f` share one version,
because their views cannot be told apart. So `SELECT *` of `1c89524` on `pg_type` or `termflow.nodes` still fails until the view is replaced.

**Test.** `tests/upgrades/test_catalog_views.py`.
