# HANG-2: one slow expression stalled other views

An independent tester of the guards found it.

**Symptom.** A slow expression in a view, in a query's filter or in a one-row `UPDATE` delayed an unrelated view by 6 to 141 s.

**Cause.** The shared threads of workers and log servers bounded a step by rows or bytes, whatever a row cost.

**Fix.**

| Where | Change |
|---|---|
| A source's filter | The planner pushes at most 1,024 calls, and a fetch ends sooner the more calls its filter has |
| A write to a keyed table | Only a statement with at most 64 cheap calls runs on the log server's main loop |
| A view's filters and projections | `InputLimit` starts with 8 KiB of input, and follows the measured time of each call |
| One slow call in those, or in a join condition | `EvaluationQueue` aborts the evaluation after 60 ms, and repeats it on another thread while the operator waits |

An evaluation reads only immutable batches, so it can be repeated, and abandoned when its task stops. Suspending the whole step was
rejected, because reads and spilling would then see a state in the middle of a change.

With four evaluation threads, four long calls delayed all other slow calls. Each evaluation now has its own thread, and
`EvaluationScheduler` lets four run at a time, in slices of 10 to 50 ms.

A preempted evaluation keeps its memory, so none is preempted while the live heap exceeds three quarters, or if the
preempted ones [could retain over an eighth of the heap](hang-30-preempted-evaluations.md). The running evaluation with the least
progress is then aborted for a much shorter one, and is repeated later. The other three keep running, so all of them end.

**Limits.** The results of large aggregates, such as a running `string_agg`, are not sliced by time.

**Cost.** A filter with over 1,024 calls transfers more rows. A keyed write with a costly function changes threads. A row function
reads the clock for each row, and an aborted evaluation wastes 60 ms; neither was measured. A repeated evaluation loses its progress.

**Tests.** `InputLimitTest`, and in `reproductions/guards` `slow_filter_blocks_log_loop.py`, `slow_view_read_blocks_worker.py`,
`keyed_update_expression_blocks_log.py`, `slow_view_expression_blocks_worker.py`, `slow_call_blocks_worker.py`,
`long_calls_occupy_evaluation_threads.py`, `long_calls_on_large_values_are_not_preempted.py` and `slow_join_condition_blocks_worker.py`.
