# Scheduling the tests

## The problem

A whole run took 35 to 44 minutes on 32 cores, and two of five runs on finished work failed.

- Each of 461 scripts held four cores and started its own cluster, about 19 CPU-seconds, even while it slept.
- The scripts that compare a delay with a limit ran beside those that write gigabytes.
- `mvn verify` ran its modules and test classes in sequence on twelve cores. On four cores, its compilation took
  2.3 minutes, and its tests more than 27, of which the classes that wait for real timers took over half.
- 13 scripts accepted both a pass and a failure.

## Options

| Option | Result |
|---|---|
| pytest-xdist, with locks for cores | Not built. A worker that waits for a lock cannot give its test back, and a worker receives its next test before it starts the current one, so the order cannot follow the free resources |
| A loop of our own that forks one process per job | Chosen, in about 350 lines. A job has its own network namespace, so the scripts keep their fixed ports. Fixtures, markers, selection and reports remain pytest's |
| Give every job all shared cores | Rejected: the JVMs size their pools by the cores that they see. Each job still sees four, and two or three jobs share them |
| Put disk-heavy tests on a RAM disk | Rejected: it changes the timing of a fault test |
| Delete the topics after each shared script | Rejected: a later script reuses the name while the deletion is in progress. Each script gets a prefix instead |
| Only `mvn -T` | Rejected: a module waits for the tests of its dependencies, and the consensus tests, which use real timers, would share cores with CPU-bound ones |
| A Maven build in a copy of the tree for each JUnit job | Rejected for its compilation of about a minute per job. The jobs share one compilation, and run `compile surefire:test` with the compilation skipped, which lets Maven 3.8 find the sibling modules without `install` |

Timing tests start first and disk-heavy tests after them, because the two kinds exclude each other. The classes in
`tests/reproductions/resources.toml` come from reading each script, not from measurements. A script that no class lists
gets the most careful treatment.

Scripts with a write id keep a cluster of their own, because a cluster remembers ids after their table is dropped.

## Measurements

All are single runs on a machine with other load.

| What | Result |
|---|---|
| 133 scripts and `.sql` files on shared servers, four cores | 167 s, each with its expected verdict |
| 27 scripts with clusters of their own, two or three at a time on four cores | 418 s, each with its expected verdict |
| The first whole run, on 32 cores that other work kept at a load average of 65 to 165 | 606 of 751 tests after 26 minutes. The 20 minutes are unverified on an idle machine |

`dimension_update_exhausts_heap` took 120 s on shared cores, too near its timeouts, so it has cores of its own.

The measurement of `mvn verify` found that five JUnit tests had lost their resources in the move of the packages.

## Not done

An ahead-of-time cache for the nodes would need the launcher to stop copying the jars into each cluster.

## Isolating the tests with limits

Four tests failed in a run that took 47 minutes instead of 34. Timing tests had started beside the Maven build and other long jobs, and tests that saturate their cores
under a timeout beside up to four disk-heavy ones. One of them spilled gigabytes without being declared disk-heavy.

| Option | Verdict |
|---|---|
| Timing and saturating tests alone, on half of the cores | Rejected: they need 10,600 s of four cores, so that phase alone would take 44 minutes |
| Timing tests first, beside only each other and sleeping tests; saturating tests never beside disk-heavy ones | Chosen |
| Count each job's written bytes to find undeclared heavy tests | Not built: nodes detach from their job, and a killed node's counters are lost |

Each verdict now has the steal time and the I/O stalls of its own duration, where the averages of the last seconds had been read only after a failure.
The twelve tests of open bugs that depend on a race run again, and may pass.
