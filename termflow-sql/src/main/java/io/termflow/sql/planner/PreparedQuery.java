package io.termflow.sql.planner;

import io.termflow.core.batch.Value;
import java.util.List;

/** A planned one-off query. It is immutable, so it can be cached and shared between threads. */
public interface PreparedQuery {
  /** Substitutes the parameters, which have the types that the binder gave them, and now(). */
  QueryPlan bindParameters(List<Value> parameters, long nowMicros);

  boolean usesNow();
}
