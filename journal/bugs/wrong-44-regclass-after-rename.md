# WRONG-44: a regclass constant in a plain view did not follow a rename

**Found by** an independent tester, as a lead. After `t` was renamed, a view with `'t'::regclass` failed with `42P01`, and then described a new table `t`.

**Cause.** Each read resolved the name again.

**Fix.** `CREATE VIEW` stores a binding of the name to the relation's id. A view of an earlier release has none, and looks the name up until it is created again.

**Not chosen.** A dependency, as in PostgreSQL, would refuse a `DROP` that works today. After a drop or a replacement, the name is looked up again.

**Test.** `reproductions/sql/view_with_regclass_follows_rename.sql`.
