# WRONG-833: an HTTP sink continued after a start from older directories

**Found by** a tester, in the manual, which called it undetectable. The server then had changes that the cluster lacked, and later ones did not fit its rows.

**Cause.** The server stores no progress, and the copy's state is consistent in itself.

**Fix.** A Raft member already recognizes copied files by their birth times. It now leaves the file `raft-copied`, and each start writes a file with its own birth time, because a single coordinator has no marker. A coordinator that
leads with that file stops the HTTP sinks before it assigns them. A follower deletes the file once another leader stores progress. `RESUME` accepts the copy.

| Option | Why not |
|---|---|
| Stop after every full restart | Every restart would need an operator |
| The generations of replicated members | Their symbolic links dangle, which breaks some tools that copy a single coordinator's directory today |
| A header with the previous request's key | Helps only servers that are changed to check it |

**Limit.** After a restored image of every disk, or on a file system without birth times, the cluster's bytes equal those after an ordinary stop, and the server answers only with a status.
No party can tell the two apart. A copy of a running single coordinator that overwrites its files in place, without a start in between, is not recognized either.

**Cost.** A move of the directories needs one `RESUME` per HTTP sink. A start has two more syncs.

**Test.** `test_start_from_a_copy_stops_the_sink` in `tests/sinks/test_http.py`.
