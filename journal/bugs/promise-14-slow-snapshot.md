# PROMISE-14: a subscriber that needed over 120 s for its snapshot got no further

**Found by** an independent tester of the core. After the snapshot's last row came `55000`, "no longer retained".

**Cause.** An epoch expired 120 s after the next commit, also while a subscriber was receiving it.

**Fix.** Every 20 s of one step, the frontend renews the step's epochs in the replicated history (`RenewHistory`). The epochs between them and the latest expire as before.

**Cost.** One log entry per 20 s of a slow step. The workers keep the chunks of a renewed epoch.

**Test.** `reproductions/recovery/slow_subscriber_never_passes_snapshot.py`.
