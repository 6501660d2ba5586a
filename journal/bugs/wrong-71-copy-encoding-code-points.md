# WRONG-71: `COPY ... ENCODING` maps a few East Asian characters to other code points

An independent tester of the clients found it.

**Symptom.** `COPY FROM` stores another character than PostgreSQL 15, without an error.

| Encoding | Differing sequences | Example | PostgreSQL | Termflow |
|---|---|---|---|---|
| `EUC_JP` | 8 of 13,197 | `A1C1` | U+FF5E | U+301C |
| `GBK` | 1 of 21,791 | `A892` | U+2295 | U+2641 |
| `GB18030` | 38 of 63,360 in the BMP | `A6D9` | U+E78D | U+FE10 |
| `BIG5` | 5 of 13,717 | `A2CC` | U+FFFD | U+5341 |

`SJIS`, `UHC`, `EUC_KR`, `EUC_CN` and `JOHAB` decode no sequence to another character. `COPY TO` writes other bytes for 2 characters of `EUC_JP`,
1 of `GBK`, 38 of `GB18030` and 13 of `SJIS`. A few characters that PostgreSQL converts are refused, such as 189 sequences of `EUC_JP`.

**Cause.** `Encodings` uses the JDK's charsets, whose tables differ from PostgreSQL's.

**Rejected.** Every charset of JDK 25 was compared with PostgreSQL's conversions. None matches `EUC_JP`, `GB18030` or `BIG5`.
`x-mswin-936` matches `GBK`, but decodes `A2E3` as U+E76C. That is the euro sign today, also in the output of `COPY TO`, so such files would silently change.

**Fix.** `PostgresCharset` delegates to the nearest JDK charset, except for the inputs in `encoding-overrides.txt`. `EncodingOverrideGenerator` writes
that file by converting every sequence and code point with PostgreSQL 15 (49 s). An encoding without overrides uses the JDK's charset directly.
PostgreSQL's aliases now take precedence over Java's: `Shift_JIS` was another charset than `SJIS`. `LATIN6` and `LATIN8` came almost free.

Complete tables would not depend on the JDK, but have about 180,000 entries. The overrides have 10,852 lines, of which `EUC_TW` takes 10,462: PostgreSQL
has an older edition of its standard. The test notices a JDK whose tables change.

**Cost.** Sequences that only the JDK accepted are now refused: the user-defined areas of `GBK`, its euro sign `A2E3`, and about half of `JOHAB`, which
PostgreSQL writes but does not read. Java's names `CP936` and `x-Johab` still accept them.

**Tests.** `EncodingsTest` compares a checksum of all conversions of 37 encodings, in both directions, with PostgreSQL's. Supplementary code points were
sent to PostgreSQL only if the JDK encodes them; the others fail. Also `reproductions/clients/copy_encoding_maps_other_code_points.py`.
