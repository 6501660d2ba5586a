# LOSS-33: rows with late stamps expired early under the next log leader

An independent tester of the operator's tools found it with libfaketime.

**Symptom.** After an outage, the log server's host returned first, with its clock two hours behind. A table with a
retention of an hour lost the rows of that period after 5 minutes, when the log server restarted.

**Cause.** `RetentionClock` knew of the late stamps only in memory, for one term.

**Fix.** The replicated state has `ClockLags`. The first write under an unconfirmed time opens a record in its own entry.
Whichever leader sees the time confirmed bounds it. A leader also records each step forward that it observes.
The records move with a partition to another log group, which no test checks. Retention subtracts the recorded lag.

**Cost.** A new log command and snapshot field. After a change of leader, rows from the first 5 minutes of a cluster's
run can stay that much longer.

**A correction during an outage** of the log looks like a longer outage. A leader therefore records the confirmed time at least every minute, and the next
one records the gap until its election as a lag. Rows stay longer by the outage and up to a minute, and never beyond one retention after the election.

**Tests.** In `ClockFaultTest`, `rowsThatWereWrittenWithALateClockStayForTheRetention` and `correctionOfAllClocksDuringAnOutageRemovesNoRows`.
In `reproductions/operations/`: `late_clock_after_outage_loses_rows.py` (6 minutes) and `clock_corrected_during_outage_loses_rows.py` (11 minutes).
