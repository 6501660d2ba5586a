# LOSS-9: writes went to another log group at a reused address

An independent tester of the operator's tools reproduced it.

**Symptom.** A group was removed, emptied and added again at its addresses. A frontend that had been idle
had 8 writes acknowledged, and 4 were stored where readers look.

**Cause.** No request named its group. Only the removed group's seals redirected an outdated client, and
the new group had none.

**Fix.** The first message of each client connection is `ExpectGroup`. A server learns its group from the
coordinator with its registration and heartbeats (`GroupAssignment`), and refuses every request of a
connection that expects another one. Group ids are never reused. The refusal is retryable, so the client
reads the layout again. This also covers one address that moves to another group, and a group that was
never added.

The membership commands had the same gap: a repeated removal of a dead node removed whichever node had its
address by then. Such a node now counts as removed.

**Cost.** A restarted log server answers clients only after it has registered. The protocol version is 3.

**Tests.** `reused_log_address_loses_writes.py` and `repeated_removal_hits_reused_address.py` in `reproductions/operations/`.
