# HANG-834: a sink beyond the undo log never caught up with a busy view

**Found by** a tester, in the manual.

**Cause.** Once an epoch had left the owner's memory, as after a reset, its changes were the difference of two whole checkpoints. That cost followed the result's size for each epoch.

**Fix.** `ResultReplays`. The owner, or else a holder, loads the result of one checkpoint. It then applies each later epoch's chunks like a standby, and answers from that undo log.
A replay also advances after its reader's timeout, so the next epoch finds it loaded. The old path remains for a change of parallelism, a lack of memory, and feature version 1.

Merging epochs would be cheaper, but omits rows that came and went. Slowing the view would break "a sink never delays its view".

**Cost.** A copy of the task's result on one worker until 5 to 10 s after the sink has caught up.

**Test.** `tests/sinks/test_catch_up.py`.
