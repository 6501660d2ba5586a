# How the benchmark generates load and checks answers

**Problem.** The load generator shares its cores with the engine, and a full run has several hundred
million rows against which any sampled epoch must be checked.

**Generator.** A payload is a function of the seed and the step, so nothing is stored during the
run. One thread, 78 bytes per row, on a busy 32-core machine:

| Version | Million rows/s |
|---|---|
| One division per digit | 1.0 to 1.2 |
| Eight digits at once in a `long`, and a cached prefix per minute | 1.7 to 1.9 |
| Vehicles drawn in a separate loop, so that cache misses overlap | 2.6 to 3.1 |

The first guess was that formatting was the whole cost. After that fix, a profile put 53% of samples
in the Zipf lookup.

**Oracle.** Events are stored once as Parquet, tagged with the partition and end offset of their
write, so a prefix is a filter. With 16 cores, 20 million rows load in 5.6 s and take 429 MB, and 60
views evaluate on them in 4.2 s. Tables with a primary key are rolled forward instead, with samples
sorted by offset. Disk use grows with the run, so `--check-rows` bounds it; an hour at full load is
checked only in its first 12 minutes.

DuckDB needed three corrections. `date_trunc` on `timestamptz` took 3.9 s for 20 million rows,
against 0.5 s for integer arithmetic. Its `avg` is a double, so `round(1.005, 2)` gave 1.0; a cast to
a decimal restores the tie. Casting everything to `timestamp` is fast too, but drops the offset of a
literal such as `+02`, and was rejected.

**Staleness.** A view that is read once per second looks up to 1 s staler just before its next
read, however fresh the engine is. The steady percentile is therefore taken at responses, with a
read's latency as its lower bound, and the figure with growth is reported beside it. Affected views
are probed every 50 ms, and their figure includes the growth.

**The first epoch after a reset.** Reading a large view inside the probe would delay the next probe
and load the recovering worker. The probe pins the epoch, and another thread reads it 2 s later.

**Warm-up.** In the first run with 300 views, cold frontends answered 560 of 5,000 reads per second
and needed 24 s to work off the backlog. It outlasted a 15 s warm-up, raised the steady p99 to 3.8 s,
and so made the extra staleness of unaffected views look like 0. Late warm-up reads are now skipped.

## Reaching 5,000 stale requests in a storm

A held channel carries only a few messages, so the first storm gave a third of the views parallelism 5.
That is heavier than the user's layout. Two ways to leave those views alone were tried, with temporary
views of an empty table:

| Source of requests | Channels | Refusals |
|---|---|---|
| 4 views of parallelism 24, and 9 freight views unchanged | 2,226 | 3,073 |
| 8 views of parallelism 6 with 32 aggregates each, and 9 freight views unchanged | 258 | 877 |
| 9 freight views at parallelism 5, 10,000 events/s | 180 | 384 |

The first needs about twice the channels of 100 freight views at parallelism 5, so it is no lighter.
For the second we expected one barrier per aggregate and channel, and got a tenth of that. The original
method stays. The parallelism is now set before the first kill, because its resets had separated the
first kill from the others, and the 10 s between the kills is now a criterion. The count of withheld
requests is not known, so "all refused" is checked only through the answers.

That was a wrong conclusion: it counted channels, and the cost is in rows and cold tasks. With 400
workers at 2 million events/s the first storm had 8,605 refusals and no further reset, but the views
were fresh only 76.5 s after the last kill, unaffected views were up to 15 s staler, and memory reached
112 GB. The full load leaves that machine little idle time, and the scenario added 300 tasks to it and
stalled 100 views. So it measured another load than the one that T9 names.

The storm now leaves the parallelism of the freight views alone, and holds those of one host. Four
temporary views of parallelism 28 supply the other requests. Unlike in the attempt above, their table
gets rows while term N is held, so every channel carries a batch that would be counted twice if it were
accepted, and their exact result is a criterion. Three such views gave 4,570 refusals on 30 workers.
