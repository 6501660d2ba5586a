# WRONG-19 and HANG-3: patterns matched other text than in PostgreSQL, or never returned

Found by independent testers of SQL and of the guards.

## How it showed

- `[^[:print:]]` removed the `ö` of `Köln`: several classes, and `\y`, knew only ASCII.
- `regexp_match('DE-4711', '.*?([0-9]+)')` gave `4711`, where PostgreSQL gives `4`.
- `SIMILAR TO '[^]_%]+'` ended its bracket at the first `]`.
- A case-insensitive pattern with one of a few letters never finished compiling, on every worker in turn.

## Cause

Patterns were translated for RE2/J. It chooses groups as Perl does, has no Unicode word boundary, and loops on letters
whose case mappings form no cycle.

## Fix

A translation cannot change how a match is chosen, and `java.util.regex` backtracks. The package
`io.termflow.dataflow.regex` replaces the library. It simulates a nondeterministic automaton to find the match, and then divides
the match by PostgreSQL's rules of preference. Each division reads backward once, so the time stays linear.

Views of earlier releases whose pattern has such a construct, or is no constant, are replaced (`TEXT_MATCHING`).

## Cost

One dependency fewer. The speed was not measured; the matcher has no search for a literal prefix, which RE2/J had.

## Tests

`RegexComparisonTest` compares 10,000 random patterns on 12 texts each, and the members of each class, with PostgreSQL. The
only differences in the classes were 43 code points that newer Unicode versions reclassify. Also `regex_*.sql` and
`similar_to_*.sql` in `reproductions/sql/`, and `reproductions/guards/case_insensitive_regex_hangs_workers.py`.
