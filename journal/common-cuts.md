# Common cuts for views on views

## Problem

A dependent view read the latest epoch of each input, read its own tables to their ends, and took its
time from its own barrier. A table `EXCEPT` its own view was therefore non-empty in 192 of 200 reads.
With a suspended input, the dependent reported 0.1 s of staleness while its `now()` ran on. And each
level waited for its own timer.

## Options

Only the last was built; the others were rejected by reasoning.

| Option | Verdict |
|---|---|
| Expand the inputs into the dependent's subgraph | An input keeps what it derived from rows that retention has removed, so the expansion would give another result, and stored dependents could not be converted. Every dependent would repeat its inputs' state and work |
| Numbered cuts in the replicated state; a dependent takes the newest number that all inputs committed | A number says nothing about an epoch that ended early over a backlog, that an earlier release committed, or that a suspended view serves. It also costs a Raft change per cut |
| Let inputs run freely, and then send an extra epoch up to the highest of their offsets | Needs no access to the log, but doubles the inputs' epochs and adds a commit to the dependent's delay |
| Compare the committed offsets and times themselves, and use cuts only to steer | Safety rests on one comparison. Everything else is local to the leader, and may be lost or wrong |

## Details

- **Most dependents need no cuts.** With one input view, the dependent takes that view's time and reads
  the shared tables up to its offsets. Only a dependent with several input views makes its upstream
  views follow cuts.
- **Skipping cuts is not enough.** Two slow inputs can skip each other's cuts forever. Each dependent
  has one target cut that no upstream view may skip. A fixed target would make the slowest input run
  on an outdated cut, so the target advances until the last input has opened it.
  The first version could keep a target forever. While the log did not answer, a cut had only a time;
  both inputs reached it, at different offsets, and their dependent was not allowed to skip it. One
  simulated seed showed that. A target now ends when a view's inputs have reached it without a match.
- **The pin no longer precedes the epoch.** The barrier carries the input epochs, and the leader
  proposes their pin at the same time; the log orders it before the commit. `model/cuts.pml` shows
  that a new leader must repeat the pin of an adopted barrier, and replace a pin whose barrier was lost.
- **A waiting dependent keeps committing** its previous cut. Otherwise its reset could not finish while
  an input is suspended, and its standbys and checkpoint repair would stop. It does not advance the
  tables that only it reads either, although the rule for results would allow that: a vehicle added
  during a suspension would appear to be silent.
- **An epoch lists the offsets of the tables that it reads through other views.** The first release's
  epochs lack these, and can be ahead of their inputs. Such a view repeats its epoch until its inputs
  have passed it.
- The leader asks any replica for the ends, as tasks do. Asking the log's leader would stall dependents
  whenever that one link fails.

## Measurements

Three workers and three log servers on 4 cores of a shared machine, with about 40,000 rows/s; one run
each, the second on the first one's data. The time is from a write's acknowledgement until a read has
it: the median and the worst of 40 writes.

| View | Before | After |
|---|---|---|
| On the table | 186, 345 ms | 203, 354 ms |
| Level 1 | 334, 496 ms | 225, 372 ms |
| Level 2 | 352, 778 ms | 245, 406 ms |
| Level 3 | 630, 1,055 ms | 270, 443 ms |
| A join of two views on the table | 403, 533 ms | 236, 396 ms |
| Reads with rows that the query never has | 40 of 40 | 0 of 40 |

## Known costs

- A view that follows cuts reads up to the offsets at which its barrier was sent, not up to the end at
  which it starts the epoch. A view whose epochs take longer than the interval is staler by up to one epoch.
- All inputs must have the same time, even if none uses `now()`. A view on a suspended and a running
  view therefore starts from the epochs that other dependents have pinned, or waits until the input
  resumes. Refusing its creation, as at first, also prevented replacing an existing dependent.
- While the leader reaches no replica of a log group, dependents of several views stand still.
