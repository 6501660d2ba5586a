# RETURNING from a dry run

## Problem

The log's leader executes `UPDATE`, `DELETE` and upserts, so only it knows their rows. If it fails after
the commit, the frontend's retry finds the write done, and the rows are gone.

| Option | Verdict |
|---|---|
| Return the rows with the response, and fail with 40003 if it is lost | One round trip, but a client that retries increments twice |
| Replicate the rows with the producer's last write | Unbounded state for each of 32,768 producers |
| Read them back from the log | It omits rows that were updated to the same values |
| A dry run, and then a write that requires the same digest | Chosen. A transaction block needs the dry run anyway, and an error in `RETURNING` leaves nothing behind |

Only the last was built. Statements of one frontend on one key take a lock, so that they do not
invalidate each other's dry runs. A query after an `UPDATE` in a block is the dry run of a `DELETE`.

## Measurement

Eight clients on two frontends incremented one row, with three log servers whose leader was killed twice.
They received 1 to 3,042, each once, and no error. The rate before the kills was 77 statements per second
(one run on a loaded machine): a contended key is the price of this design.
