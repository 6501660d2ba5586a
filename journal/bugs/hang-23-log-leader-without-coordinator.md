# HANG-23: a log leader that reached no coordinator failed every write

An independent tester of the storage fixes suspected it, and one of the core reproduced it. The fix of
[LOSS-12](loss-12-older-member-votes.md) caused it.

**Symptom.** One follower was down, and the leader was cut off from the coordinators. Every write failed with `40003`, although the other follower reached them.

**Cause.** Without all members, a write needs the coordinators to record its position, and only the leader asks them.

**Fix.** A leader whose request fails transfers its leadership. The frontend repeats the write there, with the same id.

**Cost.** Writes pause for the request's 10 s. While a follower and all coordinators are down, pending writes move the leadership every 10 s.

**Test.** `reproductions/history/log_leader_without_coordinator_blocks_writes.py`.
