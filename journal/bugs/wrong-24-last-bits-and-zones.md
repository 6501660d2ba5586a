# WRONG-24: the last bit of a power, and zones before 1970

**Found by** an independent tester of the SQL. `x <= 10 ^ -5` missed `0.00001`, and July 1960 in Oslo had Berlin's offset.

| Case | Cause | Fix | Measured |
|---|---|---|---|
| `power`, `exp`, `ln` | `StrictMath` can be one bit off | `RoundedMath` gives the nearest double. The calls have new names, so a stored plan retracts what it added | Of 20,000 random powers, 19 differ from the GNU C library, down from 1,913; none differs from a 45-digit reference |
| `log`, and trigonometry in radians | The same | The same; `log` follows the C library's formula | Of 140,000 random calls, 126 differ, down from 8,219 |
| Trigonometry in degrees, also of `-0` | Other formulas | `DegreeMath` scales the results as PostgreSQL does | Of 500 rows with eight calls each, 4 differ |
| Zones | The runtime merges zones that agree since 1970 | Earlier times use Joda-Time's data, which is equal on all nodes, unlike the system's files | Sampled offsets differed from Debian's for 107 of 591 names. Tijuana and its aliases, `CET`, `MET`, `EET` and `WET` remain |
| A `RANGE` offset near 2^63 | The bound overflowed | It is numeric | |
| An infinite `RANGE` offset got `22013` | Its sign was tested against `x - x`, which is NaN | It is accepted | |
| A `RANGE` offset of NaN was accepted | NaN is not negative | `22013` | |
| `to_char` with `SP` or without integer digits; a `json` scalar at an empty path | PostgreSQL ignores `SP`, overflows, and keeps leading whitespace | Calls that can have such an argument get a new name, which does the same | |
| Casts of text to `name` and `"char"` | They were casts to `text` | `CatalogCasts` truncates | Converting integers too was [undone](wrong-64-casts-back-to-integer.md) |
| `SELECT 1 AS x, 1 AS y GROUP BY ROLLUP (x)` made `y` NULL | Keys were matched by value | A constant key denotes one entry of the select list | |
| Signatures that only PostgreSQL has | They got `42883` or `22023` | `0A000` | |
| `ON CONFLICT (k) WHERE ...` and `OVERRIDING` got `42601` | The grammar lacked them | `0A000` | |

A stored view with one of these functions, or with an affected zone, is replaced.

## The remaining cases

Each has its own case in `tests/sql/test_values.py`.

| Case | Fix |
|---|---|
| `cbrt` and the hyperbolic functions | `RoundedMath`. None of 3,000 arguments of each differs from an 80-digit reference |
| Columns of type `name`, `"char"` or `oid` | Refused |
| Casts to and from them, also of arrays | `CatalogTypes` remembers the type of a cast's result for the operation that consumes it. If the result is passed on, the operations for which the type matters are refused |
| A non-ASCII digit in a JSON escape; a short number before another in `to_date`; a split byte in `decode`; a repeated fraction of an interval; a zone of `make_timestamptz` without a sign; `g` in `regexp_like` | Refused. The calls have the prefix `strict_`, so a stored plan retracts what it accepted |
| `2.9999999999999999999 days`, `format_type`, a `time` in a list of intervals, the name of a subscripted cast | As in PostgreSQL |
| A negative frame offset of a ranking function; a POSIX zone with over 59 minutes | Refused |
| `SET default_transaction_read_only` | It applies from the next transaction |
| One key of grouping sets under two names | See [WRONG-68](wrong-68-constant-expression-in-rollup.md) |

Stored types for `oid` and `"char"` were rejected: every operator would need them, for types that only catalog queries use. Checking JSON escapes in the
parser was rejected too, because stored `json` values with such an escape must stay readable.

## Limits

In each of these, PostgreSQL has no single result to match.

- **Doubles.** Termflow gives the nearest double. PostgreSQL gives that of its C library, which differs between libraries and versions.
- **Zones.** Of all zones, sampled every 23 days from 1844 to 2039, these differ from Debian's database 2025b: Tijuana, Dublin and Chisinau with their aliases,
  and `CET`, `MET`, `EET` and `WET` as a session's zone before 1997. The runtime has the later version 2026a, and PostgreSQL reads whichever its system has.
- **A `RANGE` frame of days across a change of the UTC offset.** PostgreSQL never moves a bound backwards, so a row's frame depends on which earlier rows
  exist, and differs from its own equivalent subquery. Termflow equals that subquery.

**Cost.** One more library. A power takes about 1 µs instead of 0.15 µs, on a loaded machine; a square is unchanged. A sine takes 0.19 µs instead of 0.01 µs.

**Tests.** `power_differs_in_last_bit.sql`, `trigonometry_differs_in_last_bit.sql`, `degrees_differ_in_last_bit.sql`, `infinite_range_offset_is_refused.sql`, `zone_history_before_1970.sql`, `rare_templates_and_casts.sql`, `PlannerTest`, `PlannerCasesTest` and `PlanDefectTest`.
