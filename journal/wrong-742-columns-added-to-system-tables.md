# WRONG-742: columns that a release added to system tables changed stored views

**Found by** a tester of the operator's tools.

**Symptom.** After an upgrade, a plain view with `*` on a widened system table failed with `42804`, and so did every backup. One with a `NATURAL JOIN`, or with an outer column whose name the table had gained, lost its rows without an error.

**Cause.** A plain view is bound again at each use, and only user relations had their columns recorded.

**Fix.** A view of `9ed61b1f` or earlier sees the columns in `EarlierColumns`. If its column types do not match those, it gets the columns of `1c89524`.
A release that appends a column must also record which views precede it.

**Test.** `tests/upgrades/test_catalog_views.py`.
