# Our own optimizer instead of Calcite

## Problem

The first design used Calcite's relational algebra for decorrelation and rewrites, behind our own
parser and binder. Results must equal PostgreSQL's, down to result types, rounding and errors.

## Options

Neither option was benchmarked; the choice rests on what each would require us to write.

- **Calcite.** Its parser and default types do not fit the PostgreSQL dialect, so it needs a type
  system and an operator table that mirror ours, and two translations (our expressions to `RexNode`
  and back). Its simplifier folds constants by its own rules. The rewrites that decide performance
  here (panes, expiry by group, append-only operators, exchanges) are not in its rule set, so we
  would write those anyway.
- **One plan representation.** The logical plan uses the dataflow's `Expression` records, with a
  query-unique id in `Column.index`. Moving a predicate needs no renumbering, an outer reference is
  an ordinary column, and constants are folded by the kernels that evaluate them at run time.

## Choice

One plan representation, with PostgreSQL's types throughout. The cost is that decorrelation,
pushdown and join ordering are ours to write and to test against PostgreSQL.
