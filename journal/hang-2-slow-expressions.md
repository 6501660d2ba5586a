# HANG-2: one slow expression stalled other views

An independent tester of the guards found it. It is partly fixed.

**Symptom.** A slow expression in a view, in a query's filter or in a one-row `UPDATE` delayed an unrelated view by 6 to 141 s.

**Cause.** The shared threads of workers and log servers bounded a step by rows or bytes, whatever a row cost.

**Fix.**

| Where | Change |
|---|---|
| A source's filter | The planner pushes at most 1,024 calls, and a fetch ends sooner the more calls its filter has |
| A write to a keyed table | Only a statement with at most 64 cheap calls runs on the log server's main loop |
| A view's filters and projections | `InputLimit` starts with 8 KiB of input, and follows the measured time of each call |

**Still open.** One call of a function on one value cannot be interrupted. Join conditions and the results of large aggregates,
such as a running `string_agg`, are not sliced by time. If rows suddenly cost much more for each byte, one whole batch runs before the limit falls.

**Cost.** A filter with over 1,024 calls transfers more rows. A keyed write with a costly function changes threads.

**Tests.** `InputLimitTest`, and in `reproductions/guards` `slow_filter_blocks_log_loop.py`, `slow_view_read_blocks_worker.py`,
`keyed_update_expression_blocks_log.py` and `slow_view_expression_blocks_worker.py`. `slow_call_blocks_worker.py` shows what is open.
