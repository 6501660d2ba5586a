package io.termflow.sql.planner;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.LongVector;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.paging.PageSpace;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.result.ResultStore;
import io.termflow.dataflow.task.TaskProgram;
import io.termflow.dataflow.task.TaskPrograms;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.parser.SqlParser;
import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Checks a window partition that needs several steps to sort and to evaluate. */
class WindowStepTest {
  private static final int ROW_COUNT = 50_000;

  @Test
  void evaluatesALargePartitionInSteps() {
    Relation.Table table =
        new Relation.Table(
            1,
            "t",
            List.of(new Relation.ColumnDefinition("v", DataType.INTEGER, true, null)),
            List.of(),
            1,
            -1);
    BoundStatement statement =
        Binder.bindStatement(
                SqlParser.parseStatements(
                        "SELECT v, rank() OVER (ORDER BY v), sum(v) OVER (ORDER BY v) FROM t")
                    .getFirst(),
                List.of(),
                (_, _) -> table,
                ZoneOffset.UTC)
            .statement();
    DataflowPlan plan = Planner.planView(((BoundStatement.Query) statement).plan(), "UTC");
    PageSpace space = PageSpace.createResidentSpace();
    TaskProgram program =
        new TaskPrograms().createProgram(plan, 0, 1, TaskPrograms.NO_EXCHANGES, space);
    while (!program.finishRestore(0, 0)) {}

    // The multiplier is coprime to ROW_COUNT, so these are the numbers from 1, shuffled.
    runEpoch(
        program,
        1,
        LongStream.range(0, ROW_COUNT).map(index -> 1 + index * 7919 % ROW_COUNT).toArray());
    runEpoch(program, 2, new long[] {0});
    assertEquals(0, space.getTemporaryBytes());

    int rowCount = 0;
    try (ResultStore.Cursor cursor =
        program
            .getResult()
            .openCursor(2, new ScanSpec(List.of(0, 1, 2), null, List.of(), -1, "UTC"))) {
      for (Batch batch; (batch = cursor.readBatch()) != null; rowCount += batch.rowCount()) {
        for (int row = 0; row < batch.rowCount(); row++) {
          long value = batch.getRow(row).getFirst().getLong();
          assertEquals(
              List.of(Value.of(value), Value.of(value + 1), Value.of(value * (value + 1) / 2)),
              batch.getRow(row));
        }
      }
    }
    assertEquals(ROW_COUNT + 1, rowCount);
  }

  private static void runEpoch(TaskProgram program, long epoch, long[] values) {
    program.beginEpoch(epoch, 0);
    program.addInput(0, new Batch(values.length, List.of(new LongVector(values, null)), null));
    program.finishInput(0);
    while (!program.isEpochComplete()) {
      program.runStep();
    }
    program.takeDelta();
  }
}
