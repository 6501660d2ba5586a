# The local cluster launcher

**Problem.** One machine must start 400 worker JVMs, from a checkout that is rebuilt while clusters
run, and must later signal exactly those processes.

**Libraries.** A JVM opens jars lazily, so a rebuild can break a running node, and `start-node`
could mix two builds in one cluster. `cluster start` therefore copies the nodes' jars into the
cluster's directory. Hard links were rejected, because a build may rewrite a jar in place. The
scripts' build uses its own output directory: sharing `target/classes` would let a later
`mvn verify` treat classes as up to date that Error Prone never saw.

**Process identity.** A pid file holds the boot id and the start time from `/proc/PID/stat`.
Matching the command line was rejected: it becomes empty while a killed JVM still holds its lock
and ports, so a restart would race with the exit.

**Ahead-of-time cache.** One idle worker, 3 s after its start, on a busy 32-core machine:

| Variant | CPU time | Anonymous memory |
|---|---|---|
| The JDK's default archive (2 runs) | 1.63, 1.69 s | 57 MB |
| With an AOT cache (2 runs) | 0.97, 1.18 s | 47 MB |
| The same, mapped at its preferred address (3 workers of a cluster) | 0.84 to 0.96 s | 39 MB |

Relocation writes to the mapped cache, which makes those pages private. Turning it off gives up
address randomization for the cache, so only the loopback launcher does it. Training takes 5.8 s,
and is done from 16 workers on. It records no method profiles, because it processes no rows. Its
effect on recovery time has not been measured.

**Short runs.** The demo's 9 JVMs spend much of their 24 s compiling. With only the C1 compiler
(`-Dtermflow.short.run=true` in the launching JVM) the same load took 1.4 cores instead of 2.9, in
one run each. Pinned to 2 cores of a busy machine, the demo's worst staleness fell from 19 s to 1 s.
The demo and the multi-process tests set it; the benchmark and `cluster start` do not.
