# PROMISE-28: other programs' entries in a shared data directory lost their modes

An independent tester of the cluster fixes found it. The fix of SECURITY-1 introduced it.

**Symptom.** A coordinator in a directory with the sticky bit changed another program's `kafka/` and `logs/` from 775 to 700.

**Cause.** `DirectoryPermissions` had one list of names for all roles and for local clusters.

**Fix.** A node restricts only the entries that its role writes; `kafka/` is the operator's. In `logs/` and `pids/`, a local
cluster restricts its own files instead of the directories.

**Test.** `reproductions/guards/shared_directory_restricts_foreign_files.py`.
