# HANG-6 and HANG-17: the log grew until writes stopped

## Symptom

Independent testers of the operator's tools, of recovery and of the core filled a log disk of 1 GB in three ways:
with updates of a keyed table of 60 MB, with updates of one row of 320 kB, and with a table whose reader depended on a
view with a failing row.

## Cause

A base had to fit in one statement's memory, was due only by the number of changes, and needed a statement that the
full disk refused. A view with a failing row keeps committing, so its dependents counted as active while they stood still.

## Fix

`Compactor` writes a base to row files in pieces, between statements. `BaseCopy` adds the changes of the keys that it has
passed, so the weights of a base sum to the table; readers already summed them. Followers receive the pieces from the
leader's disk, and a majority must each have all of them. A replica applies such an entry by reference, without its rows in
memory. That also keeps a large statement from ending a follower with less memory, which is half of CRASH-5.

The first version committed every base as an entry of its own. Epochs then ended at offsets that no write had reported,
which `HostCacheTest` and the history checkers take for a partial statement. A base now ends a statement, as before. Only
an idle table gets such an offset: on a short disk, after an oversized row, or when its writes stop during a long copy.

`RetentionOffsets` treats a dependent of a view with a failing row like a suspended view.

## Cost

No format changed. A base is limited to 100,000 blocks, because one entry has their addresses.

## Tests

`large_keyed_table_fills_log_disk.py`, `small_keyed_table_fills_log_disk.py`, `dependent_of_failing_view_fills_log.py`,
`large_statement_ends_smaller_followers.py`; in `KeyedRecoveryTest`, `compactsATableBeyondItsMemoryUnderWritesAndFaults` and
`compactsAnIdleTableOnAFullDisk`.
