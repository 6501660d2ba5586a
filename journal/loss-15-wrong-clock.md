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

## What no clock can show

A view's time still follows clocks that are ahead when all hosts start. No fix exists that keeps the other promises. Compare two
histories in which all machines lose power:

1. They boot a minute later, with all clocks a day ahead.
2. They boot a day later, with correct clocks.

The nodes have the same disks and read the same clocks in both. In the second, the views must resume at the current time without an
operator (P7), so they commit that time in the first too. After the clocks are corrected, returning to them would decrease an epoch's time
(READ-2), and would need the rows that the windows have expired. A stored reading of the monotonic clock could tell the two
apart only on a machine that has not rebooted, so it does not cover these histories; it has not been tried.

The first view of a cluster takes the clock of the coordinator's host if no other host runs.
`view_time_stays_ahead_after_start.py` is the expected failure.

## Tests

`coordinator_clock_removes_rows.py`, `brief_clock_step_after_start_loses_rows.py`, and in `ClockFaultTest`
`briefStepSoonAfterStartIsIgnored`, `hostThatStartsAheadRemovesNoRowsWithoutViews` and
`rowsThatWereWrittenWithALateClockStayForTheRetention`.
