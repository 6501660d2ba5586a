# WRONG-855: a reused write id accepts a parameter of another type as a repeat

Found by a tester.

**Symptom.** `INSERT INTO settings VALUES ($1::text)` is sent with the integer 1, and then under the same write id with the boolean `true`. The second statement reports
`INSERT 0 1` and stores nothing. It should fail with `22023`.

**Cause.** `RequestDigest.fromStatement` hashes each parameter's physical value without its type.

**Fix.** From feature version 2, `WriteDigest.typeValue` covers the types of the parameters that are stored as 64 bits, with all integer types as one. It is a separate value, so earlier records still match.

**Test.** `reproductions/clients/write_id_ignores_parameter_type.py`.
