# SECURITY-1: every local user could read the data files

An independent tester of the guards found it.

**Symptom.** With umask 022, the rows and the verifiers in the coordinator's Raft log were readable by all users.

**Cause.** Only credentials and backups were created with a mode.

**Fix.** Each start of a node or a local cluster removes the group's and others' permissions from its directory,
which also covers the files of earlier versions. `bin/termflow` runs nodes with umask 077.

A directory with the sticky bit or another owner keeps its mode, because others depend on it or the node may not
change it. The files of an earlier release stayed readable there. Termflow's entries in such a directory are now
restricted instead. They are selected by name, so other programs' files keep their modes.

**Cost.** Other users' tools can no longer read the directory.

**Tests.** `reproductions/guards/verifiers_readable_by_all_users.py`, `shared_directory_exposes_old_files.py` beside it,
`SystemEnvironmentTest`.
