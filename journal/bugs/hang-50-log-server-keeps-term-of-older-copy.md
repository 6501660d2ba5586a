# HANG-50: running nodes ignored the only coordinator after an older copy of it reached a higher term

An independent tester of the network found it.

**Symptom.** An older copy of the only coordinator's directory is started twice while the log server runs, and the workers and frontends are down.
After the current directory is restored, the log server stays `DEAD` and writes fail with `40003` (P7, NODE-17) until it is restarted. No data is lost.
In the simulator, the same happens if all nodes keep running and refuse each start of the copy.

**Cause.** `LeaderFinder` and `CoordinatorList` kept the copy's term, and ignored the current directory's leader, whose term is lower.

**Fix.** If a process knows one coordinator, and that address reports a lower term as its group's only member, its directory was replaced.
`CoordinatorList` then lowers the term for all of the process's `LeaderFinder`s, but never below the term of a position that the process
has witnessed. A copy that has given a node no position therefore leaves no term behind, and registration checks the position as before.

Accepting any lower term of a single member was rejected: requests outside the session have no position check, and a copy from before
the group gained members makes the same claim.

**Tests.** `OlderDiskTest.runningNodesFollowTheCurrentDirectoryAfterRestartsOfAnOlderCopy`, `CoordinatorListTest`, and
`reproductions/log/log_server_keeps_term_of_older_copy.py`.
