# The reference load on 400 workers has two stable states

## Problem

`782b46b2` did not sustain the reference load in three runs that alternated with `9ed61b1f` ([the figures](where-the-time-goes.md)). Its heaviest view stayed 40 s behind.

## What was found

**The key order** added half to that view's time; [the index's journal](indexes-on-views.md#the-key-order-at-the-full-load) has the fix. One run after it, on the same kind of machine, was still behind.

**Both releases have the overloaded state.** These are single runs on a second machine of 32 vCPUs, with `--seconds 120 --warm-up 100 --retention '30 seconds'`, without kills and without checking answers.

| Code | Cores that it had | Steady p99, s | Stalest view at second 110, s | Engine cores | Heartbeat threads at second 60; 100, cores |
|---|---|---|---|---|---|
| `6cd0481c` | 32, beside about 8 busy ones | Not recorded | 65 | | 1.68; 1.56 |
| `9ed61b1f` | 32, beside fewer | 1.57 | 72 | 20.8 | 1.51; 1.46 |
| `92161df5` | 32 | 0.36 | 0.3 | 19.8 | 0.32; 0.25 |
| `92161df5` | 28 | 0.37 | 0.6 | 20.3 | 1.12; 0.26 |
| With a limit on pings | 28 | 0.44 | 0.9 | 21.1 | 0.81; 0.34 |
| The same | 28 | 0.46 | 0.8 | 21.6 | 0.39; 0.42 |

Once the input reaches its full rate, `vehicle_position_all0` needs more than its two tasks get, and falls behind until its parallelism is raised, 10 to 20 s later.
If most views then take over 150 ms to commit, the coordinator sees a general overload and raises nothing. Every view is late, so every worker is a suspect
and is pinged 20 to 40 times per second, which takes another core. A task's busy time includes its wait for a processor, so when raises do start, too many views get eight tasks.

**The fix of the key order did not remove the regression.** In three further alternated pairs, `84d87178` had a steady p99 of 0.60 to 1.19 s, against 0.51 and 0.52 s in the two uncontended runs of `9ed61b1f`,
and took 1 to 2 more cores ([the figures](../docs/performance.md#worker-kills-on-400-workers)). The remaining cause was not isolated.
On 8 workers at 750,000 events/s, `cda66028` took 7.9 cores, where `dfea92e3` had taken 6.2. Those are single runs that did not alternate.

## Tried

At most 80 workers were pinged per check, in turns. Both runs were worse than the one without that limit, with three and four raises instead of one, so it was reverted.

## Not built

- Raising the few views that are far behind also during a general overload, while the average worker is mostly idle.
- Measuring a task's demand in CPU time.
- A first parallelism that follows the rate of the view's input.
