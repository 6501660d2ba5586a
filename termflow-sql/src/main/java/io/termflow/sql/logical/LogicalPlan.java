package io.termflow.sql.logical;

import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A relational expression over multisets of rows, as the binder produces it.
 *
 * <p>{@link Column#index} is an id from the query's {@link ColumnAllocator}. An expression names
 * columns of the node's inputs, or of the left input of an enclosing {@link Apply}. The two inputs
 * of a join never share a column; the inputs of a set operation may.
 */
public sealed interface LogicalPlan {
  /** One row without columns: the input of a SELECT without FROM. */
  LogicalPlan SINGLE_ROW = new Values(List.of(List.of()), List.of());

  List<Column> getColumns();

  /**
   * All rows of a table or view.
   *
   * @param columns every column of the relation, in order
   * @param notNullColumns positions of the columns that are never NULL
   * @param uniqueKey positions of the columns that identify a row, or null if rows can repeat
   */
  record Scan(
      long relationId,
      String relationName,
      List<Column> columns,
      List<Integer> notNullColumns,
      @Nullable List<Integer> uniqueKey,
      boolean isAppendOnly,
      boolean isKeyedTable)
      implements LogicalPlan {
    public static Scan create(Relation relation, ColumnAllocator allocator) {
      List<Column> columns =
          relation.getColumnTypes().stream().map(allocator::createColumn).toList();
      List<Integer> notNullColumns =
          IntStream.range(0, columns.size())
              .filter(index -> relation.columns().get(index).isNotNull())
              .boxed()
              .toList();
      List<Integer> uniqueKey =
          switch (relation) {
            case Relation.Table table -> table.primaryKey().isEmpty() ? null : table.primaryKey();
            case Relation.View view -> view.plan().uniqueKey();
            case Relation.PlainView view ->
                throw new IllegalArgumentException("view " + view.name() + " is not expanded");
          };
      boolean isAppendOnly = relation instanceof Relation.Table && uniqueKey == null;
      return new Scan(
          relation.id(),
          relation.name(),
          columns,
          notNullColumns,
          uniqueKey,
          isAppendOnly,
          relation instanceof Relation.Table && !isAppendOnly);
    }

    @Override
    public List<Column> getColumns() {
      return columns;
    }
  }

  /** Rows of expressions that have the types of {@code columns}. */
  record Values(List<List<Expression>> rows, List<Column> columns) implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return columns;
    }
  }

  /** One row with the epoch's time. Only the optimizer creates it. */
  record Clock(Column column) implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return List.of(column);
    }
  }

  record Filter(LogicalPlan input, Expression predicate) implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return input.getColumns();
    }
  }

  /** Has exactly the assigned columns. An input column may be passed through more than once. */
  record Project(LogicalPlan input, List<Assignment> assignments) implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return Assignment.getColumns(assignments);
    }
  }

  /**
   * A join; a cross join has the condition TRUE. The binder uses the kinds INNER to FULL.
   *
   * @param markColumn with MARK only
   */
  record Join(
      JoinKind kind,
      LogicalPlan left,
      LogicalPlan right,
      Expression condition,
      @Nullable Column markColumn)
      implements LogicalPlan {
    public Join(JoinKind kind, LogicalPlan left, LogicalPlan right, Expression condition) {
      this(kind, left, right, condition, null);
    }

    @Override
    public List<Column> getColumns() {
      List<Column> columns = new ArrayList<>();
      addColumns(columns);
      return List.copyOf(columns);
    }

    /** A list for each join of a chain would take quadratic time. */
    private void addColumns(List<Column> columns) {
      if (left instanceof Join leftJoin) {
        leftJoin.addColumns(columns);
      } else {
        columns.addAll(left.getColumns());
      }
      if (kind.hasRightColumns()) {
        columns.addAll(right.getColumns());
      } else if (markColumn != null) {
        columns.add(markColumn);
      }
    }
  }

  /**
   * A dependent join: {@code right} is evaluated for each row of {@code left}, whose columns it may
   * name. It need not name any.
   *
   * @param condition on the columns of both inputs; TRUE for SCALAR and EXISTS
   * @param markColumn the boolean result of EXISTS and ANY; otherwise null
   */
  record Apply(
      Apply.Kind kind,
      LogicalPlan left,
      LogicalPlan right,
      Expression condition,
      @Nullable Column markColumn)
      implements LogicalPlan {
    public enum Kind {
      /** JOIN LATERAL: the left columns, then the right ones. */
      INNER,
      /** LEFT JOIN LATERAL. */
      LEFT,
      /** Like LEFT, but a second right row is an error. The right column is the value. */
      SCALAR,
      /** The left columns, then whether a right row exists. */
      EXISTS,
      /**
       * The left columns, then the three-valued OR of the condition over the right rows. IN is ANY
       * with an equality, and ALL is the negation of ANY with the negated comparison.
       */
      ANY
    }

    @Override
    public List<Column> getColumns() {
      return concatenate(
          left.getColumns(), markColumn == null ? right.getColumns() : List.of(markColumn));
    }
  }

  /**
   * The keys, then the functions. Without keys it has one row; without functions it is DISTINCT.
   */
  record Aggregate(LogicalPlan input, List<Assignment> keys, List<AggregateFunction> functions)
      implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return concatenate(
          Assignment.getColumns(keys), functions.stream().map(AggregateFunction::column).toList());
    }
  }

  /**
   * The input's columns, then the functions, which share one partitioning and order.
   *
   * @param tieBreakers order the rows that are peers in {@code order}; only the optimizer sets them
   */
  record Window(
      LogicalPlan input,
      List<Expression> partitionKeys,
      List<OrderKey> order,
      List<WindowFunction> functions,
      List<OrderKey> tieBreakers)
      implements LogicalPlan {
    public Window(
        LogicalPlan input,
        List<Expression> partitionKeys,
        List<OrderKey> order,
        List<WindowFunction> functions) {
      this(input, partitionKeys, order, functions, List.of());
    }

    @Override
    public List<Column> getColumns() {
      return concatenate(
          input.getColumns(), functions.stream().map(WindowFunction::column).toList());
    }
  }

  /**
   * UNION ALL of the {@code inputColumns} of each input. Only the optimizer creates it, so that no
   * rewrite has to preserve the positions of columns.
   */
  record Union(List<LogicalPlan> inputs, List<List<Column>> inputColumns, List<Column> columns)
      implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return columns;
    }
  }

  /** The first row in {@code order} for each value of {@code keys}. The result is unordered. */
  record DistinctOn(LogicalPlan input, List<Expression> keys, List<OrderKey> order)
      implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return input.getColumns();
    }
  }

  /**
   * ORDER BY, OFFSET and LIMIT. The order is that of a query's result if only projections are above
   * this node.
   *
   * @param offset a bigint expression without columns; null or NULL for none, as for {@code limit}
   * @param isBarrier whether it is the OFFSET 0 of a security barrier
   */
  record Sort(
      LogicalPlan input,
      List<OrderKey> order,
      @Nullable Expression offset,
      @Nullable Expression limit,
      boolean isWithTies,
      boolean isBarrier)
      implements LogicalPlan {
    public Sort(
        LogicalPlan input,
        List<OrderKey> order,
        @Nullable Expression offset,
        @Nullable Expression limit,
        boolean isWithTies) {
      this(input, order, offset, limit, isWithTies, /* isBarrier= */ false);
    }

    @Override
    public List<Column> getColumns() {
      return input.getColumns();
    }
  }

  /**
   * The rows at positions {@code (offset, offset + limit]} of each group. Only the optimizer
   * creates it.
   *
   * @param limit -1 for no limit
   * @param rowNumber appended to the input's columns, if present
   * @param isBarrier whether it is a fence whose input has rows that the outer query may not see
   */
  record TopN(
      LogicalPlan input,
      List<Expression> keys,
      List<OrderKey> order,
      long offset,
      long limit,
      @Nullable Column rowNumber,
      Ranking ranking,
      boolean isBarrier)
      implements LogicalPlan {
    public TopN(
        LogicalPlan input,
        List<Expression> keys,
        List<OrderKey> order,
        long offset,
        long limit,
        @Nullable Column rowNumber,
        Ranking ranking) {
      this(input, keys, order, offset, limit, rowNumber, ranking, /* isBarrier= */ false);
    }

    public TopN(
        LogicalPlan input,
        List<Expression> keys,
        List<OrderKey> order,
        long offset,
        long limit,
        @Nullable Column rowNumber) {
      this(input, keys, order, offset, limit, rowNumber, Ranking.ROW_NUMBER);
    }

    /**
     * Returns an optimization fence: no outer expression fails on a row that {@code input}
     * discards.
     */
    public static TopN createFence(LogicalPlan input) {
      return createFence(input, /* isBarrier= */ false);
    }

    public static TopN createFence(LogicalPlan input, boolean isBarrier) {
      return new TopN(input, List.of(), List.of(), 0, -1, null, Ranking.ROW_NUMBER, isBarrier);
    }

    public boolean isFence() {
      return offset == 0 && limit < 0 && rowNumber == null;
    }

    @Override
    public List<Column> getColumns() {
      return concatenate(input.getColumns(), rowNumber == null ? List.of() : List.of(rowNumber));
    }
  }

  /**
   * Combines inputs by column position; their columns have exactly the types of {@code columns}.
   */
  record SetOperation(
      SetOperation.Kind kind,
      boolean isAll,
      LogicalPlan left,
      LogicalPlan right,
      List<Column> columns)
      implements LogicalPlan {
    public enum Kind {
      UNION,
      INTERSECT,
      EXCEPT
    }

    @Override
    public List<Column> getColumns() {
      return columns;
    }
  }

  /**
   * Extends each input row with each row that a set-returning function yields for it. In FROM, the
   * input is {@link #SINGLE_ROW}.
   *
   * @param name {@code generate_series} with start, stop and step; or {@code unnest}, which yields
   *     each argument in turn
   * @param ordinality the bigint column of WITH ORDINALITY, appended after {@code column}
   */
  record TableFunction(
      LogicalPlan input,
      String name,
      List<Expression> arguments,
      Column column,
      @Nullable Column ordinality)
      implements LogicalPlan {
    @Override
    public List<Column> getColumns() {
      return concatenate(
          input.getColumns(), ordinality == null ? List.of(column) : List.of(column, ordinality));
    }
  }

  private static List<Column> concatenate(List<Column> first, List<Column> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
