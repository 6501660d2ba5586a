# PROMISE-39: the loss of both leaders sometimes delayed views by 3.5 s

Found by the test suite.

**Symptom.** The coordinator leader and the log leader were cut off together, after earlier network faults. In 4 of 26 runs with three such faults each,
a write, and with it a view without a failed member, was delayed by about 3.5 s instead of 0.6 s. The promise is 2 s.

**Cause.** The new log leader's connection to the new coordinator leader had been dead since a partition 20 s earlier. Its first SYN-ACK had been lost,
so Linux had measured a round trip of 1 s and set a retransmission timeout of 3.4 s. `StallDetector` waited for the third retransmission, which then takes 24 s.
Any connection that opens during packet loss could stay silent in that way.

**Fix.** Once the timeout has reached 3.2 s, one retransmission that is unanswered for two round trips closes the connection.

**Rejected.** Closing a link of `LeaderFinder` when its probe times out covers only that class, and would add handshakes to an overloaded coordinator.

**Tests.** `StallDetectorTest`, and `reproductions/history/leader_faults_delay_views.py`.
