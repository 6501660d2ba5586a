package io.termflow.frontend.read;

import io.termflow.core.batch.Batch;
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
    List<Expression.Literal> key = findRequiredValues(filter, partitionKeys);
    if (key == null) {
      return listTasks(taskCount);
    }
    Batch row =
        Batch.fromRows(
            key.stream().map(Expression.Literal::type).toList(),
            List.of(key.stream().map(Expression.Literal::value).toList()));
    return List.of(Partitioner.assignTasks(row, listTasks(key.size()), taskCount)[0]);
  }

  /**
   * Returns the literals whose physical values {@code filter} requires in {@code columns}, or null.
   */
  public static @Nullable List<Expression.Literal> findRequiredValues(
      @Nullable Expression filter, List<Integer> columns) {
    List<Expression> conjuncts = filter == null ? List.of() : Expressions.splitConjuncts(filter);
    List<Expression.Literal> literals = new ArrayList<>();
    for (int column : columns) {
      Expression.Literal literal = findRequiredValue(conjuncts, column);
      if (literal == null) {
        return null;
      }
      literals.add(literal);
    }
    return literals;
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
