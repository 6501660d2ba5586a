package io.termflow.frontend.changefeed;

import io.termflow.core.batch.Value;
import io.termflow.core.batch.Vector;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Call;
import io.termflow.dataflow.plan.Expression.Literal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The comparisons with constants that a filter implies. A key is any expression of a row. The rows
 * in the ranges include all that pass the filter, which is then evaluated on them alone.
 */
sealed interface KeyRanges {
  /** A longer IN list is cheaper to evaluate on every row. */
  int MAX_LIST_LENGTH = 512;

  /** {@code key operator bound}, where {@code bound} has one value that is not NULL. */
  record Comparison(Expression key, String operator, Vector bound) implements KeyRanges {}

  record Intersection(List<KeyRanges> operands) implements KeyRanges {}

  record Union(List<KeyRanges> operands) implements KeyRanges {}

  /** The positions {@code [start, end)} of {@code index}. */
  record Span(RowIndex index, int start, int end) {}

  /** Returns null if {@code filter} implies no range. Its constants must be folded. */
  static @Nullable KeyRanges fromFilter(Expression filter) {
    if (!(filter instanceof Call(String name, List<Expression> arguments, _))) {
      return filter instanceof Expression.Column
          ? createComparison(filter, Expressions.EQUAL, Expressions.TRUE)
          : null;
    }
    return switch (name) {
      case Expressions.AND -> {
        List<KeyRanges> operands =
            Expressions.splitConjuncts(filter).stream()
                .map(KeyRanges::fromFilter)
                .filter(Objects::nonNull)
                .toList();
        yield operands.isEmpty() ? null : new Intersection(operands);
      }
      case Expressions.OR -> createUnion(arguments, KeyRanges::fromFilter);
      case Expressions.IN ->
          createUnion(
              arguments.subList(1, arguments.size()),
              item -> createComparison(arguments.getFirst(), Expressions.EQUAL, item));
      case Expressions.EQUAL,
          Expressions.LESS,
          Expressions.LESS_OR_EQUAL,
          Expressions.GREATER,
          Expressions.GREATER_OR_EQUAL ->
          arguments.getFirst() instanceof Literal
              ? createComparison(
                  arguments.getLast(), Expressions.commuteComparison(name), arguments.getFirst())
              : createComparison(arguments.getFirst(), name, arguments.getLast());
      default -> null;
    };
  }

  private static @Nullable KeyRanges createUnion(
      List<Expression> items, Function<Expression, @Nullable KeyRanges> converter) {
    if (items.size() > MAX_LIST_LENGTH) {
      return null;
    }
    List<KeyRanges> operands = items.stream().map(converter).filter(Objects::nonNull).toList();
    return operands.size() == items.size() ? new Union(operands) : null;
  }

  private static @Nullable KeyRanges createComparison(
      Expression key, String operator, Expression bound) {
    if (!(bound instanceof Literal(Value value, DataType type))
        || value.isNull()
        || !haveSameOrder(key.type(), type)) {
      return null;
    }
    VectorBuilder builder = VectorBuilder.create(type, 1);
    builder.appendValue(value);
    return new Comparison(key, operator, builder.build());
  }

  /** Returns whether SQL compares values of the two types as it compares their physical values. */
  private static boolean haveSameOrder(DataType left, DataType right) {
    if (left.kind() == TypeKind.NUMERIC && right.kind() == TypeKind.NUMERIC) {
      return left.isLong() == right.isLong() && (!left.isLong() || left.scale() == right.scale());
    }
    Set<TypeKind> kinds = EnumSet.of(left.kind(), right.kind());
    return !left.kind().isArray()
        && (kinds.size() == 1
            || Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT).containsAll(kinds)
            || Set.of(TypeKind.TEXT, TypeKind.VARCHAR).containsAll(kinds));
  }

  /**
   * Returns the ascending rows in the ranges, or null if a scan is needed or is cheaper. {@code
   * indexes} returns the index of a key in a batch of {@code rowCount} rows, or null.
   */
  default int @Nullable [] findRows(
      Function<Expression, @Nullable RowIndex> indexes, int rowCount) {
    List<Span> spans = findSpans(indexes);
    if (spans == null || countRows(spans) > rowCount / 4) {
      return null;
    }
    int[] rows = new int[(int) countRows(spans)];
    int count = 0;
    for (Span span : spans) {
      span.index().copyRows(span.start(), span.end(), rows, count);
      count += span.end() - span.start();
    }
    Arrays.sort(rows);
    return spans.size() == 1 ? rows : Arrays.stream(rows).distinct().toArray();
  }

  private @Nullable List<Span> findSpans(Function<Expression, @Nullable RowIndex> indexes) {
    switch (this) {
      case Comparison(Expression key, String operator, Vector bound) -> {
        RowIndex index = indexes.apply(key);
        return index == null ? null : List.of(findSpan(index, operator, bound));
      }
      case Union(List<KeyRanges> operands) -> {
        List<Span> spans = new ArrayList<>();
        for (KeyRanges operand : operands) {
          List<Span> operandSpans = operand.findSpans(indexes);
          if (operandSpans == null) {
            return null;
          }
          spans.addAll(operandSpans);
        }
        return spans;
      }
      case Intersection(List<KeyRanges> operands) -> {
        Map<RowIndex, Span> spansByIndex = new HashMap<>();
        List<Span> smallest = null;
        for (KeyRanges operand : operands) {
          List<Span> spans = operand.findSpans(indexes);
          if (spans != null && spans.size() == 1) {
            spans =
                List.of(
                    spansByIndex.merge(
                        spans.getFirst().index(), spans.getFirst(), KeyRanges::intersectSpans));
          }
          if (spans != null && (smallest == null || countRows(spans) < countRows(smallest))) {
            smallest = spans;
          }
        }
        return smallest;
      }
    }
  }

  private static Span findSpan(RowIndex index, String operator, Vector bound) {
    return switch (operator) {
      case Expressions.EQUAL ->
          new Span(index, index.countRowsBefore(bound, false), index.countRowsBefore(bound, true));
      case Expressions.LESS, Expressions.LESS_OR_EQUAL ->
          new Span(
              index, 0, index.countRowsBefore(bound, operator.equals(Expressions.LESS_OR_EQUAL)));
      default ->
          new Span(
              index,
              index.countRowsBefore(bound, operator.equals(Expressions.GREATER)),
              index.getRowCount());
    };
  }

  private static Span intersectSpans(Span left, Span right) {
    int start = Math.max(left.start(), right.start());
    return new Span(left.index(), start, Math.max(start, Math.min(left.end(), right.end())));
  }

  private static long countRows(List<Span> spans) {
    long count = 0;
    for (Span span : spans) {
      count += span.end() - span.start();
    }
    return count;
  }
}
