# PROMISE-8: EXPLAIN missed unbounded state above a view

An independent tester of the SQL saw a join over a materialized view grow from 18 to 52 MB without the mark `unbounded state`.

`PlanExplainer` took every view for bounded. It now analyzes the plan of each input view, once per view, so `EXPLAIN` and the
notice of `CREATE` follow any depth of views. `explain_omits_unbounded_view_input.py` is the test. No cost at run time.
