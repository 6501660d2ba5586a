# HANG-34: a drain waited for a copy on a full disk

An independent tester of the cluster fixes found it.

**Symptom.** On three hosts, of which one had a full disk, the drain of a worker with an idle view neither ended nor gave a reason.

**Cause.** `DrainTarget` counted that host among the three failure domains that need a copy.

**Fix.** A domain with a full disk counts only up to a total of two. If the drain needs such a domain and its counts do not
change for 30 s, it fails with `55000` and names the workers. It does not fail at once, because a full disk still accepts small views.

**Cost.** A drain can return with two copies, and says so. A drain that needs a domain with a full disk also fails if one step
is merely slower than 30 s. The worker stays `DRAINING`, so the command can be repeated.

**Tests.** `reproductions/operations/drain_waits_for_full_disk.py`, and `drain_reports_full_disk.py` beside it.
