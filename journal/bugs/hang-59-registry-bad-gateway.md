# HANG-59: an Avro reader of two schemas never advanced while every second registry request failed

An independent tester of the fix of HANG-58 found it. The code before that fix has it too.

**Symptom.** A round-robin proxy answered every second request with HTTP 502. The reader fetched its first schema, failed on the second, and started again.

**Cause.** The reader kept only the responses that followed a timeout.

**Fix.** It keeps up to 64 responses of any request until it advances.

**Test.** `reproductions/clients/avro_reader_stalls_behind_bad_gateway.py`.
