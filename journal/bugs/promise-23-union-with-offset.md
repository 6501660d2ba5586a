# PROMISE-23: UNION ALL with a huge OFFSET exceeded the statement's memory

**Found by** an independent tester of the dataflow: `a UNION ALL b OFFSET 9999990` gets `53200`, and `6d0b823e` answers it.

**Cause.** Since [WRONG-20](wrong-20-element-order.md), the rows are sorted by the index of their input.

**Fix.** Without the sort, the query could return rows of another input than PostgreSQL does. `UnionParts` splits the plan instead, and the inputs run one after another. A plain scan is streamed.

**Tests.** `reproductions/guards/union_all_with_offset_sorts_all_rows.py`, and `reproductions/sql/union_all_with_offset_keeps_input_order.sql` for the order.
