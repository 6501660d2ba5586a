# The SQL parser and binder

## Problem

A pasted PostgreSQL query must mean what it means in PostgreSQL. Calcite's Babel parser gives `::` the
wrong precedence and lacks `DISTINCT ON` and `INTERVAL '5 minutes'`. JSqlParser groups `a || b + 1`
wrongly and lacks `COPY`. Both would produce wrong answers silently, so the grammar is our own.

## Choices

**ANTLR for the grammar, a handwritten scanner for the tokens.** Nested comments, dollar quotes and the
rule that ends an operator need actions in an ANTLR lexer anyway. The scanner takes its keywords from
the grammar's literals, so they are listed once. A generated lexer was not measured.

**A row of constants is one token.** The tokenizer converts it to syntax nodes, and the binder parses
each text straight into a vector. Times to parse 1,000 rows of 10 values, three runs on a loaded host:

| Path | Parse |
|---|---|
| Through the grammar (forced by parenthesizing one value per row) | 11.4, 19.7, 20.7 ms |
| One token per row | 0.67, 1.28, 1.62 ms |

**SLL first, LL only after a failure,** with a prediction cache that is replaced at 20,000 states.
ANTLR's static cache would otherwise grow with every new shape of lookahead.

**An unsupported construct ends the parse through a grammar action.** The first draft skipped the rest
with `.*?`, which makes prediction scan to the end of the statement and is ambiguous inside lists.

**Expressions are bound over the FROM columns, then rewritten top-down onto the group keys.** Matching
bottom-up fails for `GROUP BY a, a + b`, where replacing `a` hides the second key. Subqueries and window
functions are collected as steps and attached once it is known whether the query aggregates.

**Parameters take two passes.** The first infers the types, and the second gives every reference that
type. This doubles a bind of a few microseconds, and needs no mutable expressions.

**Limits count work, not only depth.** `BETWEEN`, `IN` with columns and `WITH` duplicate their operand,
so 60 nested `BETWEEN`s would expand to 2^60 nodes. The binder counts the nodes of the result and stops
at 500,000: after 0.2 s for that statement, and after 1.5 s for 25 `WITH` queries that each double.

## Parse and bind times

The range of three runs on one thread of a 32-core AMD EPYC VM with a load average of about 40, after
warm-up, for `SqlParser.parseStatements` and `Binder.bindStatement` over the freight schema.

| Statement | Parse | Bind |
|---|---|---|
| Lookup by key | 7 to 13 µs | 3 to 7 µs |
| `INSERT` of one row with 10 constants | 3 to 5 µs | 2 to 4 µs |
| `INSERT` of 1,000 such rows | 0.7 to 1.6 ms | 0.7 to 1.5 ms |
| A view with a join and `NOT EXISTS` | 90 to 180 µs | 80 to 190 µs |

The first parse in a JVM takes about 180 ms.

## Checks

`descriptions.txt` records PostgreSQL 15's names, types, parameter types and SQLSTATEs. Its first run
found two wrong SQLSTATEs in the binder: a window function inside an aggregate, and a function in an
unknown schema. 300,000 seeded mutations of those statements raised only user errors.
