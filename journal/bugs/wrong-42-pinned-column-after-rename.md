# WRONG-42: a plain view read another column of a pinned view

An independent tester of the frontend's fixes found it.

**Symptom.** A block pinned a view. Another session replaced it, and gave one column the name of another. The block's read of a plain view on it returned the wrong column.

**Cause.** `PinnedViews` looked up the columns' current names in the pinned definition.

**Fix.** It uses the plain view's binding from the catalog of the pin. A newer plain view uses the names in its query.

**Test.** `reproductions/clients/pinned_view_reads_other_column_after_rename.py`.
