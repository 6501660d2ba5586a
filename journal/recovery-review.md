# A review of the recovery code

The worker, transport and coordinator were read against promises P1 to P5. No wrong result was
found. The faults below cost availability, isolation or a checkpoint copy.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| One view ended all 3 workers of a real cluster: `string_agg` of 10 million values, 256 MiB heaps | The memory limit is checked between steps, and the JVM exited on the first failed allocation | The task is released; the third such failure suspends the view | `viewThatExhaustsTheHeapIsSuspendedAndStopsNoWorker` |
| A view stalled forever in state `RUNNING` | A task that waited for a hung disk, or for unreachable holders, reported progress | It moves after 30 s without an answer | `viewLeavesAWorkerWhoseDiskHangs`, `viewLeavesAWorkerThatReachesNoHolder` |
| 12 MB of state wrote 385 MB in 10 s | The sweep charged each chunk 2,048 cells, however wide the cells | The charge is at most 32 KiB | `smallChangesDoNotRewriteAStateOfWideRows` |
| 20 pinned epochs loaded 20 copies of a result | Only their number was limited | They share the heap that tasks leave free | `readsOfManyOldEpochsStayWithinTheHeap` |
| A view that fit no worker moved forever and quarantined each | It counted as the worker's failure | A failure kind of its own | `viewThatFitsNoWorkerIsSuspendedWithoutQuarantiningAny` |
| Three copies decayed one after another | Nothing read old chunks, and a confirmation never expired | Holders scan, and tasks ask again | `corruptCopiesOfUnreadChunksAreReplaced` |
| A torn record hid an intact copy after a restart | A full disk writes part of a record, and only the last file is verified | A failed write is truncated | `keepsTheIntactCopyOfAChunkWhoseRewriteFilledTheDisk` |
| A channel lost its credit until the next reset | A request on an old connection arrived after its successor | Credit goes to every open connection of the channel | `sendsCreditOnTheNewConnectionAfterADelayedRequestOnTheOldOne` |
| A slow name server would block all views of a worker | Netty's default resolver runs on the event loop | Names are resolved on a blocking thread | Not reproduced; `connectsToAHostName` covers the new path |

## Known limits

- A view whose every copy is lost stays suspended; it is not rebuilt from the log.
- An allocation that fails outside a task's or a read's step still ends the worker.
- After a long partition, a pooled connection recovers only at TCP's next retransmission, unless a
  heartbeat or a member's ping closes it.
