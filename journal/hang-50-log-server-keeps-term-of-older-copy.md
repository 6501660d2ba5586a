# HANG-50: a log server ignores the only coordinator after an older copy of it reached a higher term (open)

An independent tester of the network found it.

**Symptom.** An older copy of the only coordinator's directory is started twice while the log server runs, and the workers and frontends are down.
After the current directory is restored, the log server stays `DEAD` and writes fail with `40003` (P7, NODE-17). Restarting the log server ends it. No data is lost.

**Cause.** `LeaderFinder` keeps the copy's term in `highestTerm`, and ignores the current directory's leader, whose term is lower.

**Why it is open.** No fix was attempted. A search could accept a lower term from a leader that is its group's only member. But a copy from before the group
gained members makes the same claim, and it has not been shown that the position check at registration replaces the comparison of terms in every case.

**Test.** `reproductions/log/log_server_keeps_term_of_older_copy.py`, an expected failure.
