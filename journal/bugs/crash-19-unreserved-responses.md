# CRASH-19: one write of large rows under many views ended a worker

An independent tester found it. No release has it.

**Symptom.** One `INSERT` of three rows of 2 MB under 30 self-join views ended a worker of 256 MB.

**Cause.** A fetch reserves the size of the previous response, so after an idle epoch all tasks fetch at once. In `6d0b823e` a loop read
256 KiB of a socket per turn, and tasks processed the responses as fast as they arrived. The fix of
[HANG-28](hang-28-slow-views-block-log-reads.md) raised that to 8 MiB and so removed the backpressure. With one read per turn, the script passed again.

**Fix.** `ResponseAdmission` limits two kinds of response above 256 KiB to an eighth of the heap: those of over twice their reservation, and
those with a mean row size above 256 KiB. One that does not fit is discarded and fetched again, in order of arrival.
Bytes are counted for only a second after the task's last progress, and any response fits if nothing is counted, so no deadlock is possible.

**Cost.** Such a response can be transferred twice, and waits for earlier ones of other views.

**Limits.** Only the memory budget limits consecutive large responses of small rows. The input of stalled tasks is not counted.

**Tests.** `reproductions/guards/large_rows_of_many_views_end_worker.py` and `CreditPoolTest`.

[Byte credits](../byte-credits.md) have since replaced this admission.
