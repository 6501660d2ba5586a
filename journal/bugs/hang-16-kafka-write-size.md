# HANG-16: a backlog of changes to large rows stopped a Kafka reader

Found by an independent tester of the connectors.

## How it showed

512 waiting updates of 100 bytes, all of one row of 400 kB, left the reader `FAILING` with `53200` for good.

## Cause

The log server needs memory for the rows that a write replaces, which the reader does not know. Each new session sent the
same write again.

## Fix

After `53200` or `54000`, the next session stores each poll alone, and further failures divide its records by 8, down to one.
Every 10 s without a failure multiplies them again. A value over 16 MiB is `MALFORMED`, because no write size helps it.

## Tests

`reproductions/clients/kafka_updates_of_large_row_stop_reader.py`.
