# COPY by column, and pipelined INSERTs

## COPY

At 2 million rows/s the frontends took 1.54 cores: 0.82 for decoding, 0.10 for the log's encoding, and
most of the rest in the wake-ups of 600 statements per second. Decoding row by row mispredicts a branch
at most field boundaries, and calls a different parser for every field.

The decoder now finds the separators of up to 16 KiB of plain lines at once, and parses one column at a
time, with numbers read eight bytes at a time. A line with a quote, an escape or CRLF takes the old path.
After an invalid value the lines are parsed again row by row, so errors are unchanged. Batches have the
log's size, so they are not copied to be merged.

| Freight rows from memory, best of 150, ns per row | Decoding | Encoding |
|---|---|---|
| Row by row, three runs | 234, 227, 236 | 26, 25, 23 |
| By column | 179 | 20 |
| Also with arrays sized by the connection's previous `COPY` | 163 | 18 |

In a cluster with one view, on cores that other jobs overloaded, the frontends took 770 and 740 ns per
row before, and 640 and 730 after; the last run spent a third of its time compiling. That is too noisy to
confirm the gain, and above the aim of 400 ns. The Vector API would speed up the search for separators,
which is a quarter of decoding, but it needs an incubator module in every launcher.

The load generator spends a quarter of its generation time on Zipf tables. The alias method, with one
memory access and no branch, saved only 6% of the total (315 to 295 ns per row), and was dropped.

## INSERT

Each `INSERT` asked the coordinator for the catalog version. With [the
lease](epoch-leases-and-result-cache.md), batches of 500 in transactions rose from 3,053 to 50,963 rows/s.

In autocommit mode, each statement of a batch also waited for its own sync. Making a pipeline one
transaction, as PostgreSQL does, would refuse pipelines that write to two tables. Instead, consecutive
`INSERT`s into one append-only table share a write, and their responses are withheld until it succeeds.
Such batches rose from 336 to 10,109 rows/s (one run each, of 2,000 rows).
An error response says that the later statements were skipped, which is false if the write's outcome is
unknown, so in that case the connection closes.

A single-row `INSERT` has no hot spot: it is a sync and about eight wake-ups.
