# Windows in time zones with daylight saving time

## Problem

Only a zone with one offset for all time could turn `current_date` or `now() - '1 day'` into an expiry. Any other, including
`Asia/Kolkata`, joined the events with the clock, which stored each of them for good on one task.

## Options

| Option | Verdict |
|---|---|
| Treat a day as 24 hours | Wrong by an hour on two days a year |
| Keep the join, and add a conservative expiry | Exact and bounded, but it stores each event. It is the fallback, also for months |
| Solve on the local calendar where that is monotonic | Built, for clocks of whole days in zones whose offset does not change at midnight |
| Give a row two periods of validity | Built, for `now() + days` and `localtimestamp` |

`now() - '1 day'` goes back an hour when the local time repeats, and also one day after a skipped hour. A row can thus leave
the window and return. The scan becomes a union of two branches, of which the second has an hour of rows twice a year.
`time_boundary` finds the periods by testing the few times at which the function can jump or cross the value, so it has no
formula of its own that could disagree with `+`. Both jumps coincide for shifts of about 210 days, which would need more periods;
the planner checks the zone's transitions for that, and falls back.

The checks cover transitions from 2024, less the shift, to 2090. A later change of a zone's rules to a transition at
midnight is not noticed by a stored plan.

## Result

`TimeZoneWindowsTest` compares 19 windows in six zones with PostgreSQL across a transition, and checks that no plan stores
rows without an expiry. Throughput in such zones was not measured.
