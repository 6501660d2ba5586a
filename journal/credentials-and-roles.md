# Credentials and roles

Nodes have to authenticate each other on two transports (Netty, and blocking sockets for Raft), SQL
clients need SCRAM, and a revoked privilege has to reach open sessions on every frontend. None of it
may slow a loopback cluster. The options below were compared by reasoning, and only the chosen ones
were built. The throughput cost of TLS has not been measured.

## Between nodes

| Option | Verdict |
|---|---|
| A shared secret with a challenge and response, and TLS as an option | Cheapest per byte, but our own protocol on two transports, and the stream is unprotected after the handshake |
| A certificate per node, with host name checks | Needs a signing step for every new worker, and nodes would still trust each other fully |
| Mutual TLS with one shared certificate | Chosen: the JDK does all of it, and a node joins by copying a directory |

The SQL certificate is a separate self-signed one. With one authority for both, the key that faces
clients would also be a node identity. The trust file is separate from the node's certificate so that
it can hold two generations during a rotation.

Only `credentials create` loads Bouncy Castle, because the JDK has no public API to build a
certificate. `PeerSocket` closes the plain socket under the TLS one: closing an `SSLSocket` can wait
for a blocked writer, and closing is how a stuck Raft call is ended.

The first version warned about credentials after every failed handshake. On an overloaded machine
(load 150, 10 cores) that blamed correct credentials for refused connections and for election threads
that Ratis had interrupted, so the warning now needs a certificate or plaintext error. In that run the
first lasting leader took over 30 s, against a few seconds on a quieter machine. Cold handshakes that
outlast the election timeout are the suspected cause.

## Roles

| Option | Verdict |
|---|---|
| Check at login only | A dropped role keeps its sessions |
| Push changes to the frontends | A partitioned frontend misses them |
| Store roles in the catalog | Chosen: a statement already learns the catalog version with its epochs, so the check adds two map lookups and no message |

The check is on the syntax tree, and an unlisted kind of statement needs an administrator. Sessions
hold a role id, since by name alone they would inherit a new role of the same name. `COMMIT` is
checked too, because a transaction's writes wait in the frontend until then.

## When a drain is finished

"No copy is left on the target" can never become true on three hosts: a draining worker keeps
receiving the third copy, because no other domain can. A drain therefore ends when every chunk on the
target has as many copies elsewhere as the remaining domains allow. The first version also failed as
soon as no other worker was alive, which one missed heartbeat triggered in a test with 2 million
groups. It now checks that only at the start.

## Failed logins

| Option | Assessment |
|---|---|
| A delay before the error | Not built: concurrent connections bypass it, and it holds threads. |
| A limit per role | Not built: anyone could lock the administrator out. |
| A limit per address | Not built: one stale password behind a proxy blocks every role. |
| A token bucket per address and role | Chosen. It does not slow one guess at each of many roles. |

Taking the token before the SCRAM exchange would refuse a connection pool that opens more than 10
valid connections at once. The bucket is instead checked and charged in one step, after the proof is
verified and before the client learns the outcome.
