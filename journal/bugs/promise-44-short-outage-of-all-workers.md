# PROMISE-44: a short partition between the coordinators and all workers reset views

An independent tester of the network found it.

**Symptom.** The coordinators kept their quorum, but were cut off from all other nodes for 3 to 5 s. After 5 of 8 such outages, views reset (P4, NODE-3).

**Cause.** The outage ended before the workers timed out, so no grace period began. TCP's backoff then resumed their connections at different times.
Once one worker was back, the whole outage counted against the others, which were degraded or declared dead.

**Fix.** While all workers are late, `FailureDetector.recordOutage` gives each twice the outage's duration to resume, up to 8 s. Until then it is neither
degraded nor declared dead, and its silence suspends the progress timeout of its views. A process that is known to be stopped gets no such time.

The opposite mistake was next to it: only a registration ended an outage in `GracePeriod`. If a lost worker timed out during an outage that the others
survived with their sessions, its views waited for it without a limit. Any responsive worker now ends the outage.

**Cost.** A worker that really fails during or just after an outage of all workers is replaced up to 8 s later.
A connection that resumes more than 8 s after the first one still costs its worker's views their terms.

**Tests.** `PartialPartitionTest.staggeredReturnAfterAShortOutageResetsNothing` and `viewsLeaveAWorkerThatFailsBeforeAShortOutage`.
