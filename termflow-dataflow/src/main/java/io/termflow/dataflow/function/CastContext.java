package io.termflow.dataflow.function;

/** Where a cast is applied; each context also allows the casts of the earlier ones. */
public enum CastContext {
  IMPLICIT,
  ASSIGNMENT,
  EXPLICIT
}
