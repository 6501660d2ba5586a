# WRONG-8: CREATE OR REPLACE reverted acknowledged changes

**Found by** three independent testers. A `RENAME COLUMN`, `CREATE INDEX` or `SET (on_error = 'skip')` on a dependent succeeded while
a replacement caught up, and was undone at the switch.

**Cause.** The replacement copied the definitions at its start, and the switch took only names and comments from the old views.

**Fix.** `ReplaceViews` lists the properties that each replacement keeps: column names, indexes, `on_error`, `state_limit` and `parallelism`. The
coordinator takes them from the old view in the entry that switches, so no change can come between. A rename of the replaced view or of its
columns, and a new or dropped dependent, change what the statement means, so it starts again. A conflict between two replacements does not
start again, because each would drop the other's copies without end. An index is no longer kept on a column whose new type cannot be indexed.

**Not chosen.** Starting again after every change is simpler, but repeats a catch-up that can take minutes.

**Cost.** A replacement resets once at the switch if its view's parallelism was changed meanwhile.

**Tests.** In `reproductions/`: `clients/replacement_reverts_rename.py`, `operations/replacement_reverts_concurrent_alter.py` and
`recovery/replacement_reverts_acknowledged_ddl.py`; `SchemaChangeTest.replacementKeepsChangesSinceItsBinding`.
