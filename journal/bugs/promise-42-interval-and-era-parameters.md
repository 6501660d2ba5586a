# PROMISE-42: pgJDBC could not bind an interval or a date before year 1

Found by an independent tester of clients.

**Symptom.** `setObject` with a `PGInterval` failed with `42883`, and a `java.sql.Date` before year 1 with `22007`. `COPY` refused `ISO_8859_5`, `ISO_8859_7`,
`ISO_8859_8` and `UHC`.

**Cause.** The driver's lookup of a type by name calls `pg_is_other_temp_schema`. It sends a date's era before its offset. Java spells those encodings differently.

**Fix.** The function exists, the era can precede the offset, and the names are mapped. `LATIN6` and `LATIN8` are still refused by name, because the JDK has no such charsets.

**Tests.** `JdbcClientTest.bindsAnIntervalAndADateBeforeYearOne` and `copyAcceptsPostgresNamesOfEncodings`.
