# Memory and disk budgets of a worker

## Problem

In release 1c89524, one failure could end healthy workers.

| Situation | Result |
|---|---|
| 120 views at 55% of six 400 MB heaps; two workers killed under reads | The other four exited with `OutOfMemoryError` |
| 22 views with 30 MB of state, each reset four times a second | Workers exited; up to 198 old tasks were still live |
| Small views created beside a large one | The large one was suspended, because the largest task was evicted |
| One of three workers down for 2 s | Three tasks were merged into two that did not fit, and the view stayed suspended |
| Workers and a log server on one 8 GiB disk | Checkpoints filled it, and writes were refused |

The placement only preferred workers with room. A worker measured its tasks after they had grown, and
did not count restores, fetched input or most retired tasks. A result load that fell out of the cache
of 32 went on loading uncounted.

## Decisions

**Reserve first.** A task reserves its committed size before it restores. A fetch reserves the size of
the previous response, and waits if that does not fit. Fetches under 256 KiB never wait, so a light
view is not queued behind those that catch up. One waiting fetch is granted every 250 ms in any case:
stalled views could otherwise hold all buffers, and one view would wait for another.

**Who is evicted.**

| Option | Why not |
|---|---|
| The largest task | The original fault: it is usually the oldest and most important view |
| The task whose step crossed the limit | A runaway view fills 99.9%, and another crosses with 4 KiB |
| The newest task | Every recent small view is evicted before a runaway one |
| **The largest recent growth** | Chosen. It counts from the arrival of the newest view, and decays over 20 s |

Only the first and the last were run; the other two fail on the cases named.

**A view without room is `SUSPENDED`, not `RESETTING`.** `FLUSH` then does not hang, `CREATE` fails with
a cause, and readers get a warning. The placement record may resume such a view, so no stored format
changed.

**Disk.** A fixed quota per worker cannot protect a log on the same file system, because a worker does
not know how many others share it. A reserve of free space does. Refusing every write inside the
reserve would stop all views, also when the log has filled the disk itself and only commits can free
it. So each view may keep the space that it had when the shortage began.

**Room for a lost failure domain** could not be a hard rule on memory: the first case above would
refuse views at 51% of the heaps, and two workers could use only half of theirs. With spilling, it is
a rule on memory and disk together.

**Moves to a worker that returns** start after 30 s without a change of any node. Moving at once would
reset views that the failure did not touch, and a worker that keeps crashing would take a new set of
views with it each time.

## Results

One run each, with all nodes on 4 cores of a shared machine and workers of 400 MB.

| Case | Result |
|---|---|
| The first case, before state could spill | No exit. 14 of 120 views were suspended, and resumed when the workers returned |
| 120 rounds of 22 resets in 30 s | No exit; none of 2,988 reads failed |
| 20 small views beside a large one | The large one kept running; the last small ones failed at `CREATE` |
| An unbounded view on three workers with `--disk 1g` | Suspended at 928 MiB of state. The two sampled light views kept their term, and all four had a p99 of 0.57 s |
| Two of six workers return after 20 s | 36 or 37 tasks on each of the six, 55 s later |
