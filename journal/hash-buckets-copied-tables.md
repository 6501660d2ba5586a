# Hash buckets do not copy tables

A join without an equality runs on one task. Spreading the events over 16 hash buckets, each with a copy of the other side, removes that limit.
An independent tester ran the usual IP range lookup against a table of 1 million rows: its state grew from 151 MB to 1,452 MB, and its creation from 3.5 to 23 s, even with one task.

The planner does not know a table's size, and the table can grow after the view is planned. Only a side that is known to have one row is therefore copied. Commit `392fd54b` has the
version for tables. The likely design is one copy per task instead of per bucket, which needs a broadcast exchange whose state survives a rescale.

`tests/windows/test_state_size.py` compares the state with that of `9ed61b1f`.
