# CRASH-640: joins exhausted the heap of a small frontend that was full of connections

The test of the connection limit found it.

**Symptom.** With 2,634 connections to a frontend of 200 MB, 6 of 24 concurrent joins failed with "Java heap space", and 21 of 48. The frontend survived.

**Cause.** Two consumers relied on the 67 MB outside the budget. The first 1,000 sessions took 33 MB of it, whatever the heap's size.
Each join had 1 to 1.5 MB of work arrays besides its state: 12 joins reserved 31 MB, and their arrays took 41 MB.

**Fix.** Unreserved sessions take at most a quarter of the memory outside the budget, so that frontend now accepts about 2,050 connections.
A query reserves twice its state, up to 1.5 MiB, for work arrays. That is an estimate from heap histograms. The two changes were not measured apart.

**Rejected.** A fixed reservation for each query would refuse many concurrent small ones.

**Test.** `tests/sessions/test_connection_limit.py`.
