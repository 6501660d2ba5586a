# LOSS-10: new log servers replaced the live group

An independent tester of the operator's tools reproduced it.

**Symptom.** Three new servers that listed each other, without `--join`, became the log. Every table was empty.

**Cause.** A registration could set any list of the same size, because a group's addresses may change.

**Fix.** `RegistrationCheck` lets a list change a majority of a group's addresses only if the server has
a member's directory. It runs before the proposal, so stored registrations replay as they did. It also
refuses a new server that lists members of a group that it is not in, because both groups would have one
Raft id, and any node that has seen more entries than the coordinators have. Three empty servers at the
group's own addresses elect no leader, because they lack [the recorded entry](loss-12-older-member-votes.md).

**Failed attempt.** Requiring two shared addresses refused the last founder of a changed group after the
loss of its disk, which `ReconfigurationTest` showed.

**Cost.** When a whole group moves to new addresses, a member with an empty directory must start after one
that has its data.

**Tests.** `log_group_without_join.py` and `emptied_log_group_serves_empty_tables.py` in `reproductions/operations/`.
