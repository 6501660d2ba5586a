# The tests can fail

Each check below was removed from the source in turn, and the worker's tests, the coordinator's
tests and the simulation were run. The product has no switch for any of them. The simulation ran
from seed 1, so a seed's number is also the count of seeds that it took; the numbers move with every
change of the code, and these come from two revisions. `SimulationTest` runs 600 seeds.

| Removed | Unit tests that fail | First failing seed | Symptom |
|---|---|---|---|
| Term check on channel requests | `ChannelGateTest.refusesRequestsOfOlderTermsWithTheCurrentTerm`, `checksParkedRequestsAgainWhenTheFenceMoves` | 41 | A request of term 2 is accepted in term 4 |
| Term check on data | `ChannelGateTest.keepsDataAndCreditOfOlderTermsFromTheTask` | 37 | A worker halts on a task index of another term |
| The same, and the check of the data's epoch | The same | 37 | The same. In another run the epoch check turned a stall into a suspension; it hides nothing |
| Term check on acknowledgements | `TermControllerTest.messagesOfOtherTermsAndDuplicatesDoNothingInEveryPhase` | 41 | Wrong result |
| Term check on commits | `ClusterStateTest.lateCommitOfASupersededTermIsRejected`, `commitNeedsTheNextEpochEveryTaskAndNoDecrease` | None in 400 | Masked, see below |
| The same, and the check of one checkpoint per member | The same | 47 | Wrong result |
| Barrier alignment | `TaskChannelsTest.channelYieldsNothingAfterItsBarrierUntilTheNextEpoch` | 10 | Wrong result |
| Offset rewind | None | 1 | Wrong result |
| Sync before the acknowledgement | `ChunkStoreTest.keepsConfirmedChunksThroughPowerLossAndFileReuse` | 2 | A committed epoch is unreadable |

The term check on commits is masked. A leader proposes no commit of a term after it has proposed the
next placement, and a deposed leader cannot append. That leaves a commit that follows an `ALTER
MATERIALIZED VIEW` in the log, where the view has no members, and the member check rejects it.

## Further mutations

These show that the simulation reaches the code in question.

| Mutation | First failing seed | Symptom |
|---|---|---|
| Repeated data is accepted | 88 | The view is suspended |
| No credit is granted | 125 | The view stalls |
| An epoch may end inside a statement | 155 | P6 is violated |
| Lost copies are not replaced | 53 | A committed epoch is unreadable; a run of a few minutes on a later revision found nothing |
| Two copies instead of three | 16 | The same |
| Chunks are kept for 15 s instead of 31 s | 5 | A pinned epoch is unreadable |
| Chunk checksums are ignored | 224 | A read fails |
| Fenced tasks are never released | 5 | A worker keeps tasks of dropped views |

## What the simulation missed at first

| Mutation | Why 400 seeds missed it | Added |
|---|---|---|
| Barrier alignment; no unit test failed either | It needs three tasks, and one link that is slower than an epoch | Delays of single links, dense reads, and `TaskChannelsTest` |
| Repeated data | A broken connection lost its frames at both ends at once | Frames that arrive after the sender has closed |
| An epoch inside a statement | No fetch was slow enough to make an epoch overdue | A bandwidth limit with 12 MB statements |

Late acknowledgements took 176 seeds until a scenario delayed them on purpose. A wrong epoch is
often followed by a right one, so these scenarios read every few milliseconds.
