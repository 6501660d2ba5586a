package io.termflow.frontend.read;

import io.termflow.core.batch.Batch;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.state.Partitioner;
import io.termflow.dataflow.value.ValueOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the tasks of a view that can hold rows that pass a filter. */
public final class TaskSelector {
  private TaskSelector() {}

  /** {@code partitionKeys} are those of the view's plan. */
  public static List<Integer> selectTasks(
      @Nullable List<Integer> partitionKeys, @Nullable Expression filter, int taskCount) {
    if (partitionKeys == null) {
      return listTasks(taskCount);
    }
    List<Expression> conjuncts = filter == null ? List.of() : Expressions.splitConjuncts(filter);
    List<DataType> types = new ArrayList<>();
    List<Value> key = new ArrayList<>();
    for (int column : partitionKeys) {
      Expression.Literal literal = findRequiredValue(conjuncts, column);
      if (literal == null) {
        return listTasks(taskCount);
      }
      types.add(literal.type());
      key.add(literal.value());
    }
    return List.of(
        Partitioner.assignTasks(
            Batch.fromRows(types, List.of(key)), listTasks(key.size()), taskCount)[0]);
  }

  /** Returns the literal whose physical value {@code column} must have, or null. */
  private static Expression.@Nullable Literal findRequiredValue(
      List<Expression> conjuncts, int column) {
    for (Expression conjunct : conjuncts) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      for (int side = 0; side < 2 && Expressions.isCall(conjunct, Expressions.EQUAL); side++) {
        if (operands.get(side) instanceof Expression.Column(int index, DataType type)
            && index == column
            && ValueOrder.isCanonical(type)
            && operands.get(1 - side) instanceof Expression.Literal literal) {
          return literal;
        }
      }
    }
    return null;
  }

  private static List<Integer> listTasks(int taskCount) {
    List<Integer> tasks = new ArrayList<>(taskCount);
    for (int task = 0; task < taskCount; task++) {
      tasks.add(task);
    }
    return tasks;
  }
}
