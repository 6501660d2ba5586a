# The code against what it relies on

The storage, consensus, transport, wire and Kafka code was read against the sources of Ratis 3.3.1,
kafka-clients 4.4.0 and Netty's transport module, and against the known behaviour of Linux's `fsync`
and of the PostgreSQL protocol. "Reproduced" means that the test failed without the fix.

| Fault | Mismatch | Fix | Test |
|---|---|---|---|
| A Raft member never started again after an interrupted write | Ratis tolerates a short file, but writes into preallocated zeros, so a torn entry fails its checksum | An entry with a sector that is still zero is removed before Ratis starts | `TornWriteTest`, reproduced |
| Acknowledged entries or a vote could miss a power loss | Ratis syncs no directory, and counts what it finds at a start as synced | Both are synced. The directory is listed at each flush, and synced only after a change | `RaftSyncTest`, reproduced. It observes the syncs with Flight Recorder; no test drops a real directory entry |
| Rows were lost after a failed sync and a later power loss | Linux keeps the unwritten pages in its cache, so the restart took them for durable | The log truncates them; the open Raft segment is written again | `losesNothingThroughAFailedSyncAndALaterPowerLoss` and `RaftSyncTest`, reproduced |
| Kafka records were stored twice | After a metadata update the consumer reads a new topic of the same name at the old positions | The topic id is checked after each update, before records are accepted | `recordsOfATopicThatReplacesAnEmptyOneCountOnce`, reproduced |
| A node without free file descriptors would spin | Netty's pause after a failed accept is in `ServerBootstrap`, which is not used | A pause of 100 ms, also on the Raft port | `AcceptHandlerTest` |
| A full disk would stop a log server under another locale, or at a quota | The JDK reports `errno` only as the C library's text | `bin/termflow` sets `LC_MESSAGES=C`, and the quota's message counts as a full disk | `LauncherLocaleTest`, `TermflowExceptionTest` and `memberResumesAfterExceedingItsQuota`, reproduced |
| A frontend could serve a superseded epoch for 200 ms | A penalty revoked a lease's view without a commit waiting for the confirmation | A penalty only withholds new grants | `LeasePenaltyTest` and `model/leases.pml`, reproduced |

A check of the topic id before every write was the other option for Kafka. It costs a request per
20 ms, while the consumer's `ClusterResourceListener` costs nothing between updates.

No mismatch was found in the PostgreSQL protocol, apart from the documented absence of implicit
transactions.

## Older copies of a single node

Heartbeats left the last 200 ms unchecked. Waiting for the witness before each acknowledgement would
be exact, but adds a round trip and makes writes depend on the coordinator. So each node sends its
position without waiting, before it acts on the entry. A log server also has one empty entry recorded
before it serves, which makes every copy of a stopped server detectable.

The new tests found three more faults of an older coordinator that runs without a log server:

- Workers would delete the checkpoints of views that it did not know.
- It handed out positions, which then stopped the real coordinator. Saving positions on the workers
  made that permanent, until positions were withheld without a log server's session.
- A worker brought its incarnation from there to the real coordinator, which took it for the same
  process, and the view never reset.

## Checkpoints that no task repairs

Only a task repaired its chain, and only a commit recorded the result. The first fix covered pinned
epochs and suspended views. Its test then lost the checkpoint of the stalled dependent view itself, so
the rule became: any epoch that is still needed after 5 s. The coordinator has a worker copy each range
and records the holder. Letting the workers copy by themselves was rejected, because the coordinator
could then not tell a lost epoch from a moved one.

A corrupt copy leaves its holder in the record, so that rule missed it. Every 5 minutes the coordinator
now sends the same copy request to the existing holders, which read their own chunks and fetch only
what they lack. Reports from the holders were rejected: they need a new message, and a chunk that is
lost at a start has nobody to report it. The first test failed with this fix, which exposed another
fault: the replacement was appended behind the corrupt record, and the next start truncated both. A
segment now takes no more chunks once it has a corrupt one.

## Known limits

- A corrupt length in the last Raft segment can look like a torn write. The peers or witnesses then
  have to notice the loss.
- A subscriber's history is not copied again.
- A corrupt record header is noticed only at a worker's start, and hides the later chunks of its file.
- If every holder is down at once, nothing can be copied.
- The Kafka check asks a broker whose metadata may lag behind the consumer's.
