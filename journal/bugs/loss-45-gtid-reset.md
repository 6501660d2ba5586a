# LOSS-45: changes after a truncate were skipped if the source restarted its GTIDs

An independent tester found it in the fix of LOSS-41. No release has it.

**Symptom.** After `RESET MASTER`, the changes within a minute of a `TRUNCATE` were skipped without a report.

**Cause.** The server kept its UUID, so its new, lower sequence numbers counted as earlier.

**Fix.** GTIDs decide only if they do not contradict that server's times. Otherwise the rule for events without GTIDs applies, with its report.

**Cost.** The repeat of a change that a truncate waited for is `UNVERIFIED`, as without GTIDs.

**Test.** `reproductions/clients/debezium_gtid_reset_after_truncate.py`.
