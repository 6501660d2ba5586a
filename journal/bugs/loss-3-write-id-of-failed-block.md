# LOSS-3: the write id of a failed block discarded a later INSERT

An independent tester of the clients found it.

**Symptom.** A client set a write id, began a block, and failed before its first write. The retry ran on
another pooled connection. An unrelated `INSERT` on the first connection then took the id, was acknowledged
as a repeat, and stored nothing.

**Cause.** A rollback cleared only an id that was set inside the block.

**Fix.** Every block that ends without committing consumes the id, wherever it was set. That includes a plain
`ROLLBACK`, because an application that fails between two statements retries in the same way.

**Cost.** A client that sets the id once, and then retries a block on the same connection, writes without an
id. Such a client already lost the id whenever the block had written.

**Tests.** `reproductions/clients/write_id_survives_failed_block.py`; `JdbcClientTest.writeIdNeverOutlivesItsWrite`.
