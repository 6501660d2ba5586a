# TLS without the optimizing compiler

## Problem

With 45 workers on each of 9 machines at 2 million events/s, the views over all regions fell behind
without bound, although their tasks were 10% busy.

We suspected disk reads on the log servers, small responses and the host cache. Timing each fetch showed
a median of 8 ms on the server and 400 ms in the client, with up to 11 attempts. A profile then put 80% of
a worker's time in `GHASH.blockMult` and `AESCrypt`. Dense workers [run without C2](worker-jit-and-wake-ups.md),
and the JDK's AES-GCM intrinsics exist only there. Runs on one machine use no TLS, and so never showed it.

## Options

| Option | Verdict |
|---|---|
| C2 for the cipher classes only | Not built. It needs the profiling tier for all code, which was slow in earlier trials |
| BoringSSL through Netty | Chosen, for EC and RSA keys on Linux; otherwise the JDK. Raft's sockets and SQL clients keep the JDK |

| One run each | JDK | BoringSSL |
|---|---|---|
| Worker cores | About 40 | 16.6 |
| Staleness | 42 s at second 50, and rising | p99 0.41 s, maximum 0.67 s |
