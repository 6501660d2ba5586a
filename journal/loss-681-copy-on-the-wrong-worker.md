# LOSS-681: a checkpoint's second copy went to its own worker

**Found** while testing changing DNS records. With the records of two workers exchanged, a view committed epochs while only one worker had checkpoint files.

**Cause.** A connection to a worker was identified by its address alone. Any node of the cluster that answered there counted as that holder, and the pool kept the connection after the records were corrected.
An IP address that another worker has taken over has the same effect.

| Option | Verdict |
|---|---|
| The greeting carries the resolved name, and the receiver compares it with its own (`89c6fe95`) | Rejected. It changes the framing, so `4c728174` could not be upgraded node by node. It refuses aliases, and misses reused IP addresses |
| The caller compares the node id that every peer already states in its first frame | Chosen. The wrong worker may execute pipelined requests, but no response of it is handled, so no copy is counted. Each request names its task and term, and a stray chunk is only garbage |

It applies to all calls to a worker's endpoint: checkpoint copies, channels, reads and backups.

**Not shown for the log.** With each log server's records pointing to itself, a large `INSERT` was not acknowledged. Two names that lead to one follower of a group of five were not tried.

**Test.** `tests/durability/test_wrong_dns_records.py`.
