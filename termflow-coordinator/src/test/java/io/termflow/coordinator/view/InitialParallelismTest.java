package io.termflow.coordinator.view;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.model.Relation;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class InitialParallelismTest {
  private static final long STREAM_ID = 1;
  private static final long KEYED_TABLE_ID = 2;
  private static final Expression EQUALITY = createComparison(Expressions.EQUAL);
  private static final Expression RANGE = createComparison(Expressions.GREATER);

  @Test
  void selectiveScanGetsHalfOfTheTasksOnlyOnCrowdedWorkers() {
    DataflowPlan.Source stream =
        createSource(STREAM_ID, Expressions.joinConjuncts(List.of(RANGE, EQUALITY)));
    assertEquals(2, chooseTaskCount(2, 3.9, stream));
    assertEquals(1, chooseTaskCount(2, 4, stream));
    assertEquals(1, chooseTaskCount(1, 4, stream));
    assertEquals(4, chooseTaskCount(8, 4, stream));
    assertEquals(1, chooseTaskCount(2, 4, stream, createSource(KEYED_TABLE_ID, null)));
  }

  @Test
  void otherPlansGetTheDefault() {
    assertEquals(2, chooseTaskCount(2, 50, createSource(STREAM_ID, null)));
    assertEquals(
        2,
        chooseTaskCount(
            2, 50, createSource(STREAM_ID, RANGE), createSource(KEYED_TABLE_ID, EQUALITY)));
    assertEquals(
        2,
        chooseTaskCount(
            2, 50, createSource(STREAM_ID, EQUALITY), createSource(STREAM_ID, EQUALITY)));
    assertEquals(2, chooseTaskCount(2, 50, createSource(KEYED_TABLE_ID, EQUALITY)));
  }

  private static int chooseTaskCount(
      int defaultCount, double meanTaskCount, DataflowPlan.Source... sources) {
    return InitialParallelism.chooseTaskCount(
        new DataflowPlan(List.of(sources), new PlanNode.Scan(0, List.of()), null, null, "UTC"),
        id ->
            new Relation.Table(
                id, "t", List.of(), id == KEYED_TABLE_ID ? List.of(0) : List.of(), 1, -1),
        defaultCount,
        meanTaskCount);
  }

  private static DataflowPlan.Source createSource(long relationId, @Nullable Expression filter) {
    return new DataflowPlan.Source(
        relationId, new ScanSpec(List.of(), filter, List.of(), -1, "UTC"));
  }

  private static Expression createComparison(String operator) {
    return Expressions.createCall(
        operator,
        DataType.BOOLEAN,
        new Expression.Column(0, DataType.BIGINT),
        Expressions.createBigint(3));
  }
}
