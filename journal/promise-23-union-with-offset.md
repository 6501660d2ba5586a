# PROMISE-23: UNION ALL with a huge OFFSET exceeds the statement's memory (open)

**Found by** an independent tester of the dataflow: `a UNION ALL b OFFSET 9999990` gets `53200`, and `6d0b823e` answers it.

**Cause.** Since [WRONG-20](wrong-20-element-order.md), the rows are sorted by the index of their input.

**Not fixed.** Without the sort, the query can return rows of another input than PostgreSQL does, which is worse than the error. A fix must read the inputs one after another.

**Test.** `reproductions/guards/union_all_with_offset_sorts_all_rows.py`.
