package io.termflow.coordinator;

import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.message.CatalogMessage.CreateRelation;
import io.termflow.protocol.model.Relation;
import java.util.List;

/** Relations for tests in which nothing executes a plan. */
public final class TestRelations {
  private TestRelations() {}

  public static CreateRelation createTable(String name) {
    return new CreateRelation(new Relation.Table(0, name, List.of(), List.of(), 4, -1), 0);
  }

  public static CreateRelation createView(String name, long inputId, int parallelism) {
    DataflowPlan.Source source =
        new DataflowPlan.Source(inputId, new ScanSpec(List.of(), null, List.of(), -1, "UTC"));
    DataflowPlan plan =
        new DataflowPlan(List.of(source), new PlanNode.Scan(0, List.of()), null, null, "UTC");
    return new CreateRelation(new Relation.View(0, name, List.of(), "SELECT", plan), parallelism);
  }
}
