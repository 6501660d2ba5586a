# PROMISE-17: resumed leaders could not vote for 5 s

An independent tester who checked recorded histories reproduced it.

**Symptom.** Two frozen former leaders of five log servers resumed, and the current leader failed a second later. Writes
stopped for several seconds, although four servers ran.

**Cause.** A Ratis leader that steps down holds the server's lock while it waits up to 5 s for its appenders to end. An appender that
has just received a higher term needs that lock to report it. The member answered no vote request meanwhile.

**Fix.** `PeerTransport` reports the term itself, which only queues an event, and gives the appender an I/O error instead of the reply.

**Cost.** None known.

**Tests.** `StepDownTest` shows the blocked appenders without the fix.
