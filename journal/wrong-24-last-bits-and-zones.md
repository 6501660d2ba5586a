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

**What remains.** The C library misrounds about 1 result in 1,000, such as `10 ^ 23`; only a copy of its tables would match that. `cbrt` and the hyperbolic functions
still use `StrictMath`. Columns and arrays of `name`, `"char"` and `oid`, and integers that are cast to them, keep the range of `text` and `bigint`: a column would need
a new stored type, and drivers send `oid[]`, so they are not refused. `small_differences.sql` has the open cases. In its `RANGE` frame of days across a change of the
UTC offset, Termflow computes each row's own bound, as the equivalent subquery does in both systems. PostgreSQL never moves a bound backwards,
so its frame depends on earlier rows. That was not copied, and such frames are too common to refuse.

Independent testers found three more, which are open:

- `json` and `jsonb` accept a non-ASCII character in a Unicode escape if its low byte is a hexadecimal digit, as Jackson's parser does. A check would change the
  results of stored views that cast text. `json_escape_accepts_non_ascii_digit.py` is the expected failure.
- A `time` in an `IN` list of intervals gets `42804`, although `=`, `= ANY` and `IN` with a subquery work.
- `SET default_transaction_read_only` affects the rest of its own query, where PostgreSQL waits for the next transaction. Outside a block, `Settings` reads the mode
  from its default. `JdbcClientTest.blockKeepsItsModesWhenSettingsAreReset` relies on that.

**Cost.** One more library. A power takes about 1 µs instead of 0.15 µs, on a loaded machine; a square is unchanged. A sine takes 0.19 µs instead of 0.01 µs.

**Tests.** `power_differs_in_last_bit.sql`, `trigonometry_differs_in_last_bit.sql`, `degrees_differ_in_last_bit.sql`, `infinite_range_offset_is_refused.sql`, `zone_history_before_1970.sql`, `rare_templates_and_casts.sql`, `PlannerTest`, `PlannerCasesTest` and `PlanDefectTest`.
