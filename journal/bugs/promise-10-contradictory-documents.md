# PROMISE-10: the documents contradicted each other, and never named P7

An independent review of the promises found 16 contradictions. Most came from a figure or rule that two pages stated.

| Subject | Settled by |
|---|---|
| Resets without a failed member; the delays of quarantine, cut links and garbage collections | The fix of [PROMISE-1](promise-1-healthy-views-lose-terms.md). `docs/internals/recovery.md` alone has the figures, and names planned moves |
| Kafka's exactly-once after a broker's loss | The fix of [LOSS-16](loss-16-kafka-truncation.md) |
| `XX001` although another copy exists | The fix of [HANG-8](hang-8-corrupt-replica.md) |
| Retention and stopped views | The fix of [LOSS-19](loss-19-waiting-view.md). A view with a failing row consumes its input, so it needs none retained |
| Lazy `CASE` with subqueries | The fix of [HANG-11](hang-11-needless-errors.md), which is open in part |
| Old directories of single nodes, `--join`, `08006`, the views of a stopped log group, 1 to 7 coordinators, `53100` | The text now says what the system does |
| Two definitions of T20 | They were parts of one target. `docs/performance.md` alone has its limits |

`docs/reference/guarantees.md` lists P1 to P7 with their tests; `reproductions/operations/guarantees_omit_a_promise.py` checks that.
