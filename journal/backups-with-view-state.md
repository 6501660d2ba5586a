# Backups with view state

**Problem.** A logical backup rebuilt views from the saved rows. Once retention had removed a row, the backup was refused, and when forced it
restored an odometer of 100,001 as 1. Every backup also wrote all rows again.

**What is saved.** The coordinator returns each view's committed epoch, the input epochs that it pins and its last good epoch, in one read that also starts
a lease on their chunks and offsets. The log's snapshot follows, so it contains the input of every saved epoch. Chunks are copied as they are, with the stored plan. The restored view is
an ordinary view in a reset, so rescaling, rebuilding and views on views needed no new code on workers.

| Question | Options | Choice |
|---|---|---|
| Offsets of append-only tables | Shift them to 0; keep them | Kept, with one log command that sets an empty partition's first offset. Shifted, a view's start would be negative or 0, and the loss of its checkpoint would rebuild it from fewer rows without an error |
| Offsets of keyed tables | Copy blocks; translate | Translated at a marker per saved epoch, because the backup omits replaced rows and must fit a smaller log server. Offsets below the saved base map below the first offset, so they stay ordered and unreadable |
| Chunk names | Upload before the view exists, with a predicted id; create it first | Created first, suspended in term 1, where workers collect none of its chunks. A failed restore would otherwise leave chunks under the id of a later view |
| Starting the views | One change each; one per connected group | Per group, because a running input releases the epoch that its dependent has yet to pin |
| The lease | Replicated; in the leader's memory | In memory, renewed every 500 ms. Chunks have a grace of 31 s and rows one round of retention. A lease that is lost anyway fails the backup |
| What is new | Names by cluster and offset; hashes of the content | Hashes. A cluster that was started from older directories has the same id and other rows at the same offsets, and names would mix both. The cost is that each backup reads everything |
| Object boundaries | Fixed offsets; chosen by each frame's checksum | By checksum, which serves rows, changes and chunks alike. The frontend aligns batches at multiples of 8,192 offsets, because the log's blocks differ between replicas |
| Concurrent backups | A lock object; a conditional write of the manifest, with a generation in each object's name | The latter, because a lock that a killed command leaves needs a timeout |

**Measured.** One run each on 4 shared cores, with 405 MB: the first backup ran at 67 MB/s and the restore at 63 MB/s, about a fifth of the disk's 350 MB/s.
The backup's CPU time was 4.1 s in the frontend, 4.0 s in the command and 1.9 s in the log server. After a restart of the cluster, a repeated backup wrote 688 bytes.
Left to try: reading partitions in parallel, and sending the log's blocks without decoding them. The staleness of views during a backup at the full load was not measured.

Sinks are still restored as stopped: their target can have epochs from after the backup, and nothing in the backup shows that.

**What failed.** `weed server` creates sockets in `/tmp` that are named by port, which concurrent tests would share, and `weed filer -s3` never
opened its port with a custom gRPC port. The test starts four processes.

**A hang that restores exposed.** An independent tester saw about one restore in ten of a diamond of views never return. A view that reads a view and a table had ended its epoch before a cut's
target, and the input epoch of that cut was then evicted, so it repeated its previous epoch for ever. The planner now discards a target that a view with a backlog cannot reach. `CutPlannerTest` has the order of commits.
