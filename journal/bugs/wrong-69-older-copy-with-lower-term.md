# WRONG-69: running nodes did not stop an older copy of the only coordinator with a lower term

An independent tester of the coordinators found it.

The only coordinator restarted twice after its directory was copied, and later started from the copy. The copy never stopped, and
a restarted frontend served its older catalog and epochs. Only a registration was checked against the coordinator's log, and a node does not
register with a leader below the term that it has witnessed.

A log server's `GetLeader` probe now has its witnessed position, and the only coordinator checks it like that of a registration.
The same log server would stop it by registering after its next restart, so no further directory is refused. The probes of workers and
frontends are not checked: one that has followed a copy must not stop the current directory. While no log server runs,
the copy [serves nothing](loss-14-older-copy-of-single-node.md).

Cost: a field in `GetLeader`.

Test: `OlderDiskTest.olderCopyWithALowerTermIsRefusedByTheRunningLogServer`.
