# PROMISE-46: a firewall at both leaders delays views by over 2 s (open)

Found by an independent tester of the fixes of HANG-43 and PROMISE-38.

**Symptom.** A rule drops the incoming connections of the coordinator leader and of a log leader. No view resets, but views without a failed member
were delayed by 2.4 to 2.5 s in three runs, and by up to 4 s in the tester's. If the rule drops both directions, the delay is 0.9 s.

**Cause.** Both leaders still reach their followers, so no election starts. The coordinator leader hands over only after rounds of probes, and only
its successor can have the log leader replaced.

No fix has been tried. Shorter probes would cause handovers under overload.

**Test.** `reproductions/history/firewall_at_both_leaders_delays_views.py` is an intermittent expected failure.
