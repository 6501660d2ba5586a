# HANG-54: one view on many views stalled the coordinator leader

An independent tester of the core found it.

**Symptom.** After the creation of a view on 120 views of a table with 256 partitions, no write reached an unrelated view for 15 s or more.

**Cause.** Each commit of an input compared the cuts of all pairs of inputs, on the leader's event loop. One round of commits took
inputs³ × partitions lookups.

**Fix.** The search compares times first, and stops when it reaches the epochs that the view already has. Otherwise it compares each cut with one
lower bound of all cuts.

**Test.** `InputCandidatesTest`.
