# WRONG-7: a view created or replaced during a rename read another column or table

**Found by** independent testers of the clients and of the operator's tools. A plain view on `gross` returned the column that had
taken that name before `COMMIT`. A dependent that `CREATE OR REPLACE` copied read a new table with its input's old name.

**Cause.** That of [LOSS-5](loss-5-block-drops-renamed-table.md). In addition, `ViewReplacement` took a dependent's bindings from
the statement's catalog, and resolved its names in the current one.

**Fix.** Each copy is bound to the statement's catalog and the earlier copies, and is created with the precondition of LOSS-5. A view on
an unfinished replacement is refused, because the switch would change the name that its text uses.

**Cost.** A statement that meets such a change is bound and planned again.

**Tests.** In `reproductions/`: `clients/view_binds_to_altered_column.py` and `operations/replacement_rebinds_dependent_after_rename.py`;
`SchemaChangeTest.statementOutsideABlockIsBoundAgainAfterAConcurrentChange`.
