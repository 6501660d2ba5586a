# LOSS-2: a failed write stayed in the leader's index

## Symptom

An independent tester of the log ran an `UPDATE` that made one row larger than a message. It failed with
`54000`. The next `UPDATE` of another row computed on the failed values, and logged the retraction of a row
that never existed. The table was unreadable from then on.

## Cause

The index runs ahead of the log, so that statements can be pipelined. Nothing undid a statement whose rows
did not reach an entry while the term continued.

## Fix

Everything that can refuse a statement cheaply now precedes the change of the index: the row size, the
encoding and the disk space. Any later failure discards the index (`StatementWriter.submitChanges`), and the
next statement loads it from the log. Reverting was not chosen, because it can fail on the same full disk.

The other error paths:

| Path | Before | Now |
|---|---|---|
| A block cannot be sent | The follower's window leaked, or the transfer never ended | The statement fails once no majority is possible, and its row files are released |
| The entry exceeds Raft's limit, through a block's outcomes | An exception in the appender, after the index had changed | `54000` before anything is submitted |
| A recorded refusal quotes a huge value | The same exception | The message is cut at 4,096 characters |
| A page is damaged | See [HANG-8](hang-8-corrupt-replica.md) | |
| Raft refuses the entry | Ends the term, and with it the index | Unchanged |

## Cost

The write after such a failure waits for the index to load.

## Tests

`failed_update_corrupts_keyed_table.py`; in `KeyedRecoveryTest`, `statementThatNoFollowerStoresLeavesTheIndex` and
`statementWhoseEntryIsTooLargeLeavesTheIndex`.
