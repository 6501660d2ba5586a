# The 25 bugs of other engines, and their tests here

[prior-art-study.md](prior-art-study.md) describes the engines. "Simulation" is `SimulationTest`,
which checks every read against a model; the names in capitals are its faults and scenarios.

| # | Bug | Test, or why it cannot occur |
|---|---|---|
| 1 | An old request takes a new channel (RisingWave) | `ChannelGateTest.refusesRequestsOfOlderTermsWithTheCurrentTerm`; simulation, `STALE_TERMS`: terms N and N+1 arrive during N+2 and cause no reset |
| 2 | The token was wider than the recovery unit (RisingWave) | Each reset of each view has its own term: `ClusterStateTest.termIsIssuedOnceAndNeverToADeadIncarnation`. Parked requests: `ChannelGateTest.checksParkedRequestsAgainWhenTheFenceMoves` |
| 3 | Attempt ids repeated under a new leader (Flink) | `CommitPathTest.deathOfTheLeaderAtEachMomentOfAResetIssuesNoTermTwice` |
| 4 | Old cleanup removed the new owner (RisingWave) | Chunks and the retirement timer are named by view, term and task. In every simulated reset, the timer of term N fires while a later term runs |
| 5 | An outdated deployment cancelled its successor (Flink) | `WorkerFailureTest.failureDuringAResetSupersedesIt`, `twoTaskFailuresInOneTermCauseOneReset` |
| 6 | Writers came back mid-recovery (RisingWave) | Only a deployment creates a task; a request waits or is refused: `ChannelGateTest.boundsParkedRequests` |
| 7 | A leftover worker joined a new run (Arroyo) | `WorkerFailureTest.frozenWorkerIsReplacedAndFencedWhenItWakes`; simulation, `PAUSE` and `OLD_DISK` |
| 8 | Cancellation raced with buffer use (Flink) | One thread owns a worker's channels, and batches and credits are not pooled. `RetentionCheck` finds no task, channel or batch after faults and a drop |
| 9 | A dead worker counted as collected (RisingWave) | `WorkerFailureTest.epochDoesNotCommitWhenTheLastAwaitedWorkerFails` |
| 10 | Failed tasks counted as finished (Flink) | `ClusterStateTest.commitNeedsTheNextEpochEveryTaskAndNoDecrease` |
| 11 | Late replies met an "impossible" state (RisingWave) | `TermControllerTest.messagesOfOtherTermsAndDuplicatesDoNothingInEveryPhase`; simulation, `STALE_TERMS` |
| 12 | Heartbeat expiry started no recovery (RisingWave) | `WorkerFailureTest.frozenWorkerIsReplacedAndFencedWhenItWakes`, `FailureDetectorTest.stalledEventLoopCountsAsDeadDespiteHeartbeats`. A variant did occur: `WorkerFaultTest.viewLeavesAWorkerWhoseDiskHangs` |
| 13 | A lost trigger blocked alignment forever (Jet) | A control message is lost only with its session, and a registration repeats it: `LeaderChangeTest.newLeaderAdoptsOpenBarriersAndResetsNothing`; simulation, `BROKEN_CONNECTIONS`. Otherwise the deadline resets: `WorkerFailureTest.stalledViewResetsWithGrowingDeadlinesAndDelaysNoOther` |
| 14 | Checkpoints stopped after a regional restart (Flink) | Every seed requires three more epochs of every view after the last fault; `LeaderChangeTest.everyViewCommitsAgainAfterRandomFaults` |
| 15 | A watermark overtook a barrier (Jet) | There are no watermarks; the barrier carries the time. `TaskChannelsTest.channelYieldsNothingAfterItsBarrierUntilTheNextEpoch`; simulation, `UNRELIABLE_LINKS` |
| 16 | A producer waited for a channel nobody would open (RisingWave) | Channels join only the tasks of one term. `CatalogTest.dropAtEachStepOfAResetLeavesNoTask`, `PlacementTest.twoWorkersThatCannotReachEachOtherEndInOneTask`; simulation, `TEMPORARY_VIEW` |
| 17 | A late commit deleted the snapshot being restored (Jet) | `ClusterStateTest.lateCommitOfASupersededTermIsRejected`; `RetentionCheck` reads an epoch 29 s after its chain was replaced |
| 18 | A commit that seemed to fail had succeeded (Flink) | `CommitPathTest.deathOfTheLeaderAtEachMomentOfAResetIssuesNoTermTwice`: a new leader inherits a random prefix of the unanswered entries. Chunks are deleted only after a linearizable read |
| 19 | An unreadable checkpoint was skipped (Flink) | `WorkerFailureTest.viewWaitsForAHolderInsteadOfRestoringOlderState`, `lossOfEveryCopyRebuildsTheViewAfterItsCommittedEpoch`; simulation, `CORRUPT_CHUNKS` and `LOST_DISKS` |
| 20 | An aborted epoch looked committed (RisingWave) | Waiters and retention read only committed offsets from the replicated state: `LogStorageTest.keepsRowsThatAreRecentOrUncommittedByAView` |
| 21 | Recovery read an outdated storage version (RisingWave) | The deployment names the chunks; `WorkerScript` checks in every coordinator test that it names the last commit. Readers: `ViewReaderTest.batchesEpochCallsButNeverJoinsAnEarlierRequest` |
| 22 | Dirty local state was trusted (Kafka Streams) | A restore reads only checksummed chunks that a commit names: `ChunkStoreTest.keepsConfirmedChunksThroughPowerLossAndFileReuse`, `keepsTheIntactCopyOfAChunkWhoseRewriteFilledTheDisk` |
| 23 | One task's failure lost a healthy task's output (Kafka Streams) | Simulation: a view fails on a division by zero, and the views on the same workers are checked against the model |
| 24 | The shared commit path fell behind (RisingWave) | `CommitPathTest.slowLogLengthensTheEpochsOf300ViewsWithoutABacklog` |
| 25 | A local error became a global recovery (RisingWave) | No code resets all views. `WorkerFailureTest.viewThatFailsForeverBacksOffAndDelaysNoOther`. A variant did occur: `WorkerFaultTest.viewThatExhaustsTheHeapIsSuspendedAndStopsNoWorker` |
