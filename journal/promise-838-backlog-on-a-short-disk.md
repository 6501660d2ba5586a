# PROMISE-838: a sink loses its backlog on a short log disk (limit)

**Found by** a tester, in the manual. A sink that is failing or 30 s behind, with 32 MiB or more, must be created again once the log's disk runs short. `retain_changes` is shortened then too.
After duplicate keys, `RESUME` delivers several epochs as one.

**Why it stays.** While a target is down, its backlog grows without a bound, and the disk has one. Then the backlog is removed, or the view stops, or writes are refused. The other two break
"a sink never delays its view", and make every table pay for one sink. The sink stops with the cause and delivers nothing further, and a subscriber gets `55000`, so no result is wrong.

An epoch with two rows of one key has no form as upserts. The sink stops before it, and merges only after the `RESUME` that its error describes.

**Tests.** `tests/sinks/test_outages.py` and `test_statements.py` assert these stops.
