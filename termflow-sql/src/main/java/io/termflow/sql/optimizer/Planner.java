package io.termflow.sql.optimizer;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.logical.LogicalPlan;
import java.util.List;
import java.util.function.Function;

/** Turns logical plans into executable ones. The result has the root's columns, in order. */
public final class Planner {
  private Planner() {}

  /** Plans a materialized view, or refuses one that cannot be maintained with SQLSTATE 0A000. */
  public static DataflowPlan planView(LogicalPlan root, String timeZone) {
    throw TermflowException.createUnsupported("planning a view");
  }

  public static PreparedQuery planQuery(LogicalPlan root, String timeZone) {
    throw TermflowException.createUnsupported("planning a query");
  }

  /** Returns one line per operator. {@code relations} resolves the ids of the sources. */
  public static List<String> explainPlan(DataflowPlan plan, Function<Long, Relation> relations) {
    throw TermflowException.createUnsupported("EXPLAIN");
  }

  /** Describes each operator of a view whose state can grow as long as input arrives. */
  public static List<String> findUnboundedState(
      DataflowPlan plan, Function<Long, Relation> relations) {
    throw TermflowException.createUnsupported("EXPLAIN");
  }
}
