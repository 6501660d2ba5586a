# View changes come from undo logs and checkpoints

## Problem

A dependent view and a subscriber need the exact changes between committed epochs of a view. The
reader may lag for days, or across a restart of the cluster, and must never delay the view or make
anything grow without bound.

## Options

These were compared by reasoning; only the last was built.

| Option | Why not, or why |
|---|---|
| Write each epoch's changes to the log, as a table | The commit would span two Raft groups, every change would be stored three more times, and a suspended reader makes the log grow. |
| The dependent view keeps its own copy of the input, and compares a snapshot with it after a gap | Needs no retention and survives any loss of the input's old chunks, but doubles state and checkpoint bytes in steady state, and does not serve subscribers. |
| The owner's undo log if it has both epochs, and otherwise one checkpoint's result minus the other's | Nothing is written twice, a view without readers pays nothing, and any lag retains one checkpoint. |

## Details that the first sketch got wrong

- **Retaining the consumed epoch at the dependent's commit is too late.** An epoch can stay open for
  longer than the 31 s for which unused chunks are kept, and would then commit a position whose
  chunks are gone. The tasks therefore pin the inputs in Raft before they read (`PinInputs`). The
  first request wins, so all tasks agree without a change to barriers or to their adoption by a new
  leader. It costs one Raft change per epoch of a dependent view.
- **Four retained epochs are too few.** A reader that once falls behind reads whole results, which
  is slower and keeps it behind. Owners with readers keep up to 128 epochs, while the images do not
  outnumber the rows; beyond that, whole results cost about as much as the undo log.
- **Pages of two workers cannot be combined**, so a read buffers all of its rows. Checkpoints
  preserve row ids, so reads are split by row id into slices that any worker answers alike. This
  bounds the reader's memory.
- **A timeout per read adds up.** In the simulation, an input's owner was cut off and a dependent
  view committed nothing for over 2.25 s. A worker now remembers a silent owner for 1.5 s, for all
  of its reads, which fixed that seed.
- A dependent view does not consolidate the two results: its operators accept a retraction and an
  insertion of one row in any order. A subscriber's changes are consolidated at the frontend.
- The history for subscribers starts with a view's first subscription. Keeping it for 300 views
  would hold 144,000 epoch records on every coordinator.

## Known costs

- Copies of a retained older checkpoint are not repaired after a holder is lost.
- After an input's reset, a dependent view usually processes that input's whole result once.
- Each slice of a large task is a separate request, and scans the epoch's whole list of changes.
