# Write ids: records of progress instead of derived ids

**Problem.** Only a batch's first table got the client's id. Later tables and later commits got ids derived from that table's id and a
count of commits, so a retry was right only if it had the same first table and committed at the same statements. Testers found seven
ways to break that ([LOSS-700](loss-700-retry-repeats-definitions.md), [WRONG-703](wrong-703-derived-write-ids.md)), and each earlier patch had guarded one.

**Options.**

| Option | Why not |
|---|---|
| Refuse every batch with an id that needs more than one commit per table, or has definitions | Breaks `INSERT; FLUSH; INSERT` and reloads, which can be safe |
| Let the log extend a sequence's record | Changes the log's messages, so a cluster that is not finalized would need the old mechanism too |
| Store the id in the catalog's publication | Exact for definitions, but needs a new coordinator format, backups of it, and a bound on its size |

**Design.** Every commit to a table stores a record: the client's id, the digest of all writes of the batch so far, whether the batch
ends there, and the digest of its published definitions. A table's further commits use `PRODUCER (write_id part N)`, in the producer's partition.
A retry reads a table's records at its first statement there, and skips statements until its own digest reaches theirs. It never
buffers a repeated statement, so its own commits do not matter. The progress fits the existing `WriteDigest`, with a tag that tells it from older records.

The record of a new table becomes visible with the definitions. Otherwise one more record follows the publication. A retry that finds
all writes and that evidence discards its definitions. Without the evidence it refuses those that are not safe to repeat.

**Wrong guess.** The definitions were first part of the writes' digest. A client that retries only the `INSERT` of `CREATE TABLE; INSERT` would then get `22023`.

**Found by the property test.** `BatchFaultTest` failed on 8 of its first 40 seeds. A record claimed the definitions although their drops were deferred, so a retry succeeded and left `"NAME (dropped)"`;
and a `DELETE` committed before the publication of the added column that had its rows' values. After both fixes 36 seeds passed.

**Upgrade.** Records of `4c728174`, also under derived producers, are matched by their per-table digest. Until feature version 2 is active, a later commit also
stores records under the derived producers, so that an old frontend refuses a retry instead of repeating it.

**Limits.** A partial retry that would change a table which a stored write has read needs all tables that were read to have their old offsets. Before feature version 2 no record has them, and it is refused.
A fault between the publication and its record also leaves a retry with `22023`.

**Cost.** One lookup per written table of a batch with an id, as before. One more log entry for a batch with an id and definitions that creates no written table.
