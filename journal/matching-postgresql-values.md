# Matching PostgreSQL's values

## Problem

A view must equal PostgreSQL's answer, including the display scale of a numeric and the fields of an interval. Yet `1.5 = 1.50` and `'1 mon' = '30 days'`, and operators hash and sort bytes.

## Choice

Both encodings put a byte-ordered value first and the presentation last, so sorting needs no decoding. Hash keys go through `Expressions.canonicalizeKey`, which is the identity for most types.

`CASE` over numerics of different scales has the unconstrained type. Rescaling the branches would keep them on longs (8 to 10 ns per row instead of 26 to 30), but would print `0.00` where PostgreSQL prints `0`.

Years end at 99999, so the difference of two timestamps cannot overflow, and the planner may move it freely. PostgreSQL reads `01/02/2021` as January 2; Termflow refuses it, because a file from Europe would load wrongly without any error.

## Check

`generate_expression_cases.py` records PostgreSQL 15.18's type and text, or SQLSTATE, for random expressions in four time zones. `PostgresConformanceTest` evaluates each with literals, with columns between garbage NULL rows, and with a mix. It also checks constant folding, the filter form, `canFail`, and both wire formats. When a nested expression fails in both systems, any SQLSTATE passes.

Runs of 15,000 and 60,000 cases found these bugs, now fixed:

- `20210704T101112` was read as a date and a POSIX zone named `T`.
- A cast from uuid to text crashed on the dictionary entry of a NULL row.
- `nullif` of varchar has the type text, and `quote_literal` takes any type.
- Numeric `width_bucket` rounds its quotient before taking the floor.
- The padding of `to_char` on overflow and for negative intervals.

They also showed that RE2/J and PostgreSQL can assign groups differently within the same match. That is documented, and the generator no longer has such a pattern.

A last run of 40,000 new cases had 95 differences and no wrong value. In 59, Termflow refuses a NaN or an infinity in a numeric or in `to_char`. In the rest, one system reports an error in an operand that the other skips. The committed fixture is 2,000 cases less the 4 of those kinds.

Trigonometric functions, and `exp`, `ln` and `power` of doubles, are not in the generator, because the C library and `StrictMath` may differ in the last bit.
