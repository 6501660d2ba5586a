# WRONG-35: UNION ALL and windows lost the order of their inputs

**Found by** an independent tester of the SQL. `ARRAY(SELECT unnest(a) UNION ALL SELECT 0)` sorted the elements, and a `count(*) OVER ()` between a sorted subquery and `LIMIT` changed the page.

**Cause.** The fix of [WRONG-20](wrong-20-element-order.md) ordered a union only by the index of its input, and `OrderInheritance` stopped at a window.

**Fix.** A union also carries the order keys of its inputs, up to 64. A window without partition and order passes its input's order on.

**Cost.** Those keys are stored with each row.

**Tests.** `union_all_loses_order_of_inputs.sql`, `window_loses_order_of_subquery.sql` and `PlannerCasesTest`.
