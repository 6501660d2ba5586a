# PROMISE-691: an outage of the quorum and the holders resets a healthy view (open)

**Found** by a tester of `4c728174`.

**Symptom.** A view without a failed member loses its term if the coordinators' majority and its holders are down for over 30 s.

**Cause**, from the source. The task's wait for its checkpoint counts toward the progress timeout.

No fix has been tried.

**Test.** `reproductions/recovery/outage_of_holders_resets_healthy_view.py` is an expected failure.
