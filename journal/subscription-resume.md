# A resumed subscription delivers every epoch

**Problem.** A subscriber that was more than 64 epochs behind, about 20 seconds, received one merged epoch. Its copy of the view was
right, but a consumer of events, such as a relay of alerts, missed every row that had come and gone, without an error.

**Fix.** The coordinator merges epochs only for `WITH (merge_epochs = true)`. Removing the threshold alone was not enough:

- The history can have gaps, from expiry behind a renewed epoch, from the memory limit and from lost checkpoints. A gap is also
  normal, because epochs with failing rows are never served. The history now records its highest removed epoch. A step that skips numbers
  fails with `55000` if that is above its start; the subscriber would reach the removed epoch in any case.
- A renewal kept only the two epochs being sent, so a snapshot that took 150 seconds had no following epochs. They are now kept for up to
  10 minutes. Keeping them for as long as a subscriber is connected was rejected, since one slow client could fill the workers' disks.
- A resume after 110 seconds left 10 seconds to catch up. The coordinator now renews a lagging subscriber's epoch every 20 seconds.
- The owner's undo log covered 128 epochs, and only after a recent read of changes. Each older epoch needs a load of the whole checkpoint.
  The barrier now tells the tasks of a subscribed view to keep up to 2,048, within the same limit on row versions.

After an outage of 105 seconds, a subscriber of a view with 500,000 rows received all 353 epochs and 926 updates in 14 seconds, in one run on a busy machine.

**Tests.** `tests/subscriptions/test_resume.py`; `CheckpointLossTest.renewalKeepsTheFollowingEpochsUntilTheLagLimit` and
`subscriberThatResumesLateCanCatchUpSlowly`. The history checker no longer accepts a jump of more than 64 epochs.
