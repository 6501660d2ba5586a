# Byte credits are built, but not in the product

The commits `d1fd67db` to `060a0c13` replace the worker's four admission queues with byte credits. They are in the history of main, by a merge
that kept none of their changes. `git show 060a0c13:journal/byte-credits.md` has the design and its measurements, and
`git cherry-pick d1fd67db^..060a0c13` applies them.

**What they do.** The scripts of CRASH-20, CRASH-21, CRASH-26, HANG-44, PROMISE-47 and PROMISE-52 pass. A Spin model finds no deadlock on a large row.

**Why they wait.**

| Finding | State |
|---|---|
| An independent tester showed two hangs that `9ed61b1f` does not have: slow views of one relation blocked a view of another | Fixed in `62847e37`, which no tester has tried and the model omits. By its rule, the wait returns at about seven slow tables on a 256 MB worker |
| Beside 50 stalled join views, a light view waited 8.8 s for a row of 3 MB, against 1.3 s | One run, not examined |
| 50 join views on rows of 3 MB still end a 256 MB worker, as without credits | Cause unknown. CRASH-26 is therefore not closed |
| HANG-44 remains for slow views of the same table | Has an expected failure |
| One of two runs at 300,000 events/s had a p99 staleness of 3.5 s, against 0.63 s | On busy cores, before `23f5b360`; not explained |
| `ReadResult` carries no credit | The reader drops a page that exceeds it |
| The whole test suite | Not run |

Their CRASH-35 is [CRASH-50](crash-50-expanded-arrays.md) here.
