# Migrations: a write fence ahead of the catalog

**Problem.** A batch stores its `UPDATE`, and publishes `DROP COLUMN` later. A write between both loses its value ([LOSS-701](loss-701-migration-loses-writes.md)).

**Options.** Refusing such batches is safe, but they are the only way to change a column's type. A lock in the catalog needs a new format, and a lease.
A check of the offsets alone leaves a window before the publication, and never succeeds beside a continuous writer.

**Design.** The log already refuses writes with a lower `renameCount` than its fence. The migration raises the fence to the catalog's count plus one, writes with that count, publishes, and then raises
the catalog's count. Refused writers wait for that, and bind again. Tables that a query has copied are compared with their offsets before the query; after a difference,
the batch runs again under the fence. The publication requires the old count, so any writer can end the fence of a failed frontend by raising it.
The timeout of 20 s thus only fails the migration.

**Not used for copy and `DELETE`.** The fence is not exclusive among its holders, so two movers would need a second mechanism. PostgreSQL has the same anomaly in `READ COMMITTED`.

**Cost.** One offset query per `INSERT ... SELECT` that is not the last statement of its batch; one log entry per group and one catalog entry per migration. Open blocks on the table fail with `40001`.
