package io.termflow.frontend.read;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.Partitioner;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskSelectorTest {
  private static final int TASK_COUNT = 5;
  private static final List<Integer> ALL_TASKS = List.of(0, 1, 2, 3, 4);
  private static final Expression ID = new Expression.Column(0, DataType.SMALLINT);
  private static final Expression NAME = new Expression.Column(1, DataType.TEXT);

  private static Expression createEqual(Expression left, Expression right) {
    return Expressions.createCall(Expressions.EQUAL, DataType.BOOLEAN, left, right);
  }

  @Test
  void selectsTheTaskToWhichAnExchangeSendsTheKey() {
    List<Integer> keys = List.of(1, 0);
    Batch rows =
        Batch.fromRows(
            List.of(ID.type(), NAME.type()),
            IntStream.range(0, 100)
                .mapToObj(row -> List.of(Value.of(row), Value.of("n" + row % 7)))
                .toList());
    int[] tasks = Partitioner.assignTasks(rows, keys, TASK_COUNT);
    for (int row = 0; row < rows.rowCount(); row++) {
      Expression filter =
          Expressions.joinConjuncts(
              List.of(
                  createEqual(ID, Expressions.createBigint(row)),
                  createEqual(Expressions.createText("n" + row % 7), NAME)));
      assertEquals(List.of(tasks[row]), TaskSelector.selectTasks(keys, filter, TASK_COUNT));
    }
    assertEquals(List.of(0), TaskSelector.selectTasks(List.of(), null, TASK_COUNT));
  }

  @Test
  void selectsAllTasksUnlessThePhysicalKeyIsFixed() {
    Expression idFilter = createEqual(ID, Expressions.createBigint(1));
    assertEquals(ALL_TASKS, TaskSelector.selectTasks(null, idFilter, TASK_COUNT));
    assertEquals(ALL_TASKS, TaskSelector.selectTasks(List.of(0, 1), idFilter, TASK_COUNT));
    assertEquals(
        ALL_TASKS,
        TaskSelector.selectTasks(List.of(0), Expressions.createNot(idFilter), TASK_COUNT));
    Expression zeroFilter =
        createEqual(
            new Expression.Column(0, DataType.DOUBLE),
            new Expression.Literal(Value.of(0), DataType.DOUBLE));
    assertEquals(ALL_TASKS, TaskSelector.selectTasks(List.of(0), zeroFilter, TASK_COUNT));
  }
}
