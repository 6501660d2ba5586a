# Prefilters at the source

## Problem

A source's filter runs on a log server that all views share, so it must not fail. That excludes
nearly all arithmetic, which can overflow. The eight geofence views of the freight workload would
each fetch four columns of every GPS event only to discard most rows.

## Options

- Prove that an expression cannot overflow. That is impossible for unconstrained doubles.
- Derive a bounding box from the predicate. That works for one form of predicate only.
- Evaluate a copy at the source that passes the whole batch if it fails, and keep the predicate in
  the view's own plan, where the error is raised.

## Choice

The third, for cheap predicates on append-only tables. Its effect on the log server's CPU time and
on the bytes fetched has not been measured.
