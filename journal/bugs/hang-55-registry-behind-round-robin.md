# HANG-55: an Avro reader never advanced while one of two registry instances was frozen

An independent tester found it in the second fix of HANG-51. No release has it.

**Symptom.** Behind a round-robin proxy, every second request timed out. The reader received its schema four times, and stored no row.

**Cause.** The request that a reader repeats before its next session discarded the response, so the session requested it from the frozen instance.

**Fix.** The session uses that response.

**Test.** `reproductions/clients/avro_reader_stalls_behind_round_robin_proxy.py`.
