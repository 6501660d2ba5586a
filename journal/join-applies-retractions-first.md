# The join applies retractions first

## Problem

The textbook incremental join emits ΔL ⋈ R and then (L + ΔL) ⋈ ΔR. The sum is right, but it forms
pairs of a new left row and an old right row, which no epoch contains. A residual condition or a
later projection such as `10 / (x.total - y.total + 1)` can fail on such a pair and suspend a valid
view. An outer join has the same problem: updating a row's only match briefly pads it with NULLs.

## Choice

Each side stores its rows in one table, with the epoch's net change beside each weight. After the
last input the join applies left retractions, right retractions, left insertions and right
insertions. The first two passes see subsets of the old inputs, and the last two subsets of the new
ones. Padded rows, semi joins, anti joins and marks are emitted last, from each row's match count
before and after. `JoinOperatorTest` checks that every emitted row is in the old or the new result.

The changes wait in the table itself, so a large epoch needs no second buffer, and a row that is
added and retracted within an epoch never probes. The price is that probing starts only after the
barrier.

## Measurements

One task; two streams joined on a uniform key, each with a 60-second window and 2.5 million stored
rows; a global aggregate above. The time covers insertion, probing, expiry and the checkpoint. The
32-core machine was shared and at times fully loaded, so the times are upper bounds.

| Run | ns per input row | State | Checkpoint bytes per row |
|---|---|---|---|
| 1, 2, 3 | 1,907, 1,548, 1,487 | 467 MB | 5.0 |

About half of the profile's samples are hash index lookups, insertions and removals. Each row
enters and leaves two indexes (the whole row, and the key's chain) and probes twice. Not tried: an
append-only side could omit the whole-row index, but would then no longer merge duplicates.
