# LOSS-15: a wrong clock let retention remove new rows

## Symptom

An independent tester of recovery found two cases with libfaketime.

- After an outage, the coordinator's host returned first with its clock a day ahead. A table with a
  retention of an hour lost rows that were seconds old, although the other three hosts were right.
- A clock that was a day ahead for 25 s, 10 s after the start, removed the same rows and left a
  view's time a day ahead.

## Cause

Without an epoch, `ClockQuorum` started from the leader's own clock, and retention used that time
whether or not the hosts had agreed. `SteadyClock` accepted a step once it had lasted as long as the
process had run before it.

## Fix

- A step forward always has to last 5 minutes. A step back keeps the short rule, so that a clock that
  starts ahead is corrected soon, but it does not stop existing views, and a return from it counts at once.
- Without an epoch, the first agreement takes the time that a majority of the hosts has reached.
- Retention no longer relies on wall clocks alone. `RetentionClock` checks the rows of the current term
  against the monotonic clock. All other rows are older than the term, so until the coordinator confirms
  the time (a majority of hosts, steady for 5 minutes), a table loses rows only once the term is older
  than its retention. This also covers a restart of every host with a wrong clock, and rows that were
  stamped by a clock that was behind.

Refusing retention until the hosts agree was considered. It covers neither of those two cases, and stops
retention for as long as only one of several hosts runs.

## Cost

After a start of the whole cluster, retention pauses for 5 minutes, or for a table's retention if that is
shorter. A correct step forward soon after the start takes 5 minutes to reach `now()`.

## Clocks that are ahead on every host

Machines that boot with all clocks a day ahead cannot be told from machines that were off for a day, so the views commit
that time. This file used to conclude that nothing can be done, because an epoch's time never decreases and the windows have
expired their rows. That holds for the view, but not for its name: after the correction the error is evident, and a new view can take over.

- `ViewTimeCheck` fails the reads of a view that is over a minute ahead, if its plan or that of an input uses the time.
- `ViewTimeRepair` replaces such views. The switch skips the comparison of times for them, and keeps that of the offsets.
- Connected views are replaced in one switch. A cut takes the latest time of its views, so a replacement that shared a
  dependent with an old view would move ahead again.
- After a restart, the time continues from the latest epoch until the hosts agree. It now skips an epoch that was already known to be ahead;
  otherwise one view that cannot be replaced would have moved all others at each restart.

Declaring the checkpoint lost would have rebuilt the view in place, without a frontend. It was rejected because it destroys the state of a view whose
input retention has removed, although that view is right again once its time has come. It would also let the time decrease within one range of epochs.

What remains cannot be observed: a correction in running nodes looks like a brief error for 5 minutes, and clocks that all start
over a minute behind the last epoch look like a correction. The views are then replaced at that earlier time, and advance when the clocks do.

A review suspected that clocks which stay ahead let retention remove new rows. `clocksThatStayWrongExpireNoRowEarly` steps all clocks by up to
two days, restarts roles at random, and compares the removed rows with the real time. It found no early removal in 60 seeds, so
`RetentionClock` is unchanged: it already counts only the time that a monotonic clock has measured.

The first view of a cluster takes the clock of the coordinator's host if no other host runs.

## Tests

`tests/durability/test_corrected_clocks.py`, `view_time_stays_ahead_after_start.py`, `coordinator_clock_removes_rows.py`, `brief_clock_step_after_start_loses_rows.py`, and in `ClockFaultTest`
`briefStepSoonAfterStartIsIgnored`, `hostThatStartsAheadRemovesNoRowsWithoutViews` and
`rowsThatWereWrittenWithALateClockStayForTheRetention`.
