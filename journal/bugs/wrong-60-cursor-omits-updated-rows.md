# WRONG-60: a large cursor omitted the rows that its block updated later

An independent tester of the clients found it.

**Symptom.** A block inserted into a table with a primary key, opened a cursor on more than 64 MiB of it, and updated rows that it had not fetched yet. The cursor omitted those rows.

**Cause.** A scan omits the stored rows whose keys the transaction has inserted. For the rows beyond the buffered ones it looked those keys up when they were fetched, among all statements until then.

**Fix.** The lookup covers only the statements that precede the cursor (`PendingWrites.createAppendedKeyFilter`).

**Test.** `reproductions/clients/cursor_omits_updated_rows.py`.
