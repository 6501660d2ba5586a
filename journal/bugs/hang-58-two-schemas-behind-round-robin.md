# HANG-58: an Avro reader of two schemas never advanced while one of two registry instances was frozen

An independent tester of the fix of HANG-55 found it. The code before HANG-55 has it too.

**Symptom.** Every second request timed out, and a poll needed two schemas. The reader fetched them in turn, and stored no row.

**Cause.** Each timeout ended the session, and with it the schemas that it had fetched.

**Fix.** The reader keeps the responses that follow a timeout, by URL, until it advances.

**Test.** `reproductions/clients/avro_reader_stalls_behind_round_robin_proxy.py`.
