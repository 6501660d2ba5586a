# HANG-39: an exception blocked all later batched requests

A developer found it. No release has it, and only a unit test has shown it.

**Symptom.** After the sender of a `RequestBatcher` threw an exception, neither its calls nor any later one completed.
Frontends confirm reads through that class, and a single log server its writes.

**Cause.** The batcher counted the request as in flight before it called the sender, and only a response cleared that count.

**Fix.** The exception becomes a failed response, which fails only the calls of that request (`c391a265`).

**Test.** `RequestBatcherTest.senderExceptionFailsOnlyItsOwnCalls`.
