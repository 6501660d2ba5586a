package io.termflow.sql.physical;

import static java.util.Objects.requireNonNull;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.TemporalBounds;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A physical plan under construction. Its projection and its expiry are pending, so that the next
 * stateful operator computes only what it stores, and expires rows in the cheapest way it has.
 * Expressions here read the positions of {@code node}'s output.
 *
 * @param definitions the value of each logical column id
 * @param expiry a row belongs to the relation only before this time, which nothing enforces yet
 * @param isAppendOnly whether {@code node} never retracts a row
 * @param partitionings key lists by each of which the rows are distributed; an empty list means
 *     that task 0 has all rows
 */
record Dataflow(
    PlanNode node,
    Map<Integer, Expression> definitions,
    @Nullable Expression expiry,
    boolean isAppendOnly,
    List<List<Integer>> partitionings) {
  static final List<List<Integer>> SINGLE_TASK = List.of(List.of());

  /** Maps {@code columns} to consecutive positions from {@code firstPosition}. */
  static Map<Integer, Expression> definePositions(List<Column> columns, int firstPosition) {
    Map<Integer, Expression> definitions = new TreeMap<>();
    for (int index = 0; index < columns.size(); index++) {
      definitions.put(
          columns.get(index).index(), new Column(firstPosition + index, columns.get(index).type()));
    }
    return definitions;
  }

  /** Translates an expression on logical columns. */
  Expression resolveColumns(Expression logical) {
    return Expressions.substituteColumns(
        logical,
        column ->
            requireNonNull(definitions.get(column.index()), () -> "undefined column " + column));
  }

  /** Returns whether rows leave by expiry, and in no other way. */
  boolean isExpiringStream() {
    return isAppendOnly && expiry != null;
  }

  Dataflow withNode(PlanNode replacement) {
    return new Dataflow(replacement, definitions, expiry, isAppendOnly, partitionings);
  }

  Dataflow withDefinitions(Map<Integer, Expression> replacement) {
    return new Dataflow(node, replacement, expiry, isAppendOnly, partitionings);
  }

  Dataflow addDefinition(Column logicalColumn, Expression definition) {
    Map<Integer, Expression> extended = new TreeMap<>(definitions);
    extended.put(logicalColumn.index(), definition);
    return withDefinitions(extended);
  }

  Dataflow withExpiry(@Nullable Expression replacement) {
    return new Dataflow(node, definitions, replacement, isAppendOnly, partitionings);
  }

  /**
   * Computes the columns of {@code layout} and the logical columns {@code keptIds}, which alone
   * stay defined. If the expiry is no function of these, it becomes the last column, in whole
   * seconds.
   */
  Dataflow materializeColumns(Layout layout, BitSet keptIds) {
    Map<Integer, Expression> kept = addColumns(layout, keptIds, false);
    Expression keptExpiry = expiry == null ? null : layout.expressByColumns(expiry);
    if (expiry != null && keptExpiry == null) {
      keptExpiry =
          new Column(
              layout.addColumn(TemporalBounds.roundUpToSecond(expiry)), DataType.TIMESTAMPTZ);
    }
    Dataflow input = skipExpiredRows(layout.getExpressions());
    return new Dataflow(
        layout.createProjection(input.node),
        kept,
        keptExpiry,
        isAppendOnly,
        translatePartitionings(layout));
  }

  /**
   * Returns the partitionings whose columns {@code layout} passes through, by their new positions.
   */
  List<List<Integer>> translatePartitionings(Layout layout) {
    return partitionings.stream()
        .map(keys -> Lists.mapList(keys, layout::findInputColumn))
        .filter(keys -> !keys.contains(-1))
        .toList();
  }

  /**
   * Adds the logical columns {@code keptIds} to {@code layout}, and returns their definitions on
   * it.
   *
   * @param defersErrors whether a definition that can fail stays pending, with its operands added
   *     instead, so that it is not evaluated for the rows that the operator discards
   */
  Map<Integer, Expression> addColumns(Layout layout, BitSet keptIds, boolean defersErrors) {
    Map<Integer, Expression> kept = new TreeMap<>();
    definitions.forEach(
        (id, definition) -> {
          if (keptIds.get(id)) {
            boolean isDeferred =
                defersErrors
                    && Failures.canFailInRange(definition)
                    && !layout.getExpressions().contains(definition);
            kept.put(
                id,
                isDeferred
                    ? Expressions.substituteColumns(
                        definition, column -> new Column(layout.addColumn(column), column.type()))
                    : new Column(layout.addColumn(definition), definition.type()));
          }
        });
    return kept;
  }

  /** Drops rows that have expired on arrival, if they could make {@code expressions} fail. */
  Dataflow skipExpiredRows(List<Expression> expressions) {
    // The filter itself computes the expiry, so it cannot protect that.
    List<Expression> times =
        expiry == null ? List.of() : List.of(expiry, TemporalBounds.roundUpToSecond(expiry));
    if (expiry == null
        || expressions.stream()
            .allMatch(value -> times.contains(value) || !Expressions.canFail(value))) {
      return this;
    }
    Expression isCurrent =
        Expressions.createCall(">", DataType.BOOLEAN, expiry, new Expression.Now());
    return node instanceof PlanNode.Filter filter && filter.predicate().equals(isCurrent)
        ? this
        : withNode(new PlanNode.Filter(node, isCurrent));
  }

  /** Returns a partitioning that keeps rows with equal {@code keys} on one task, or null. */
  @Nullable List<Integer> findPartitioning(List<Integer> keys) {
    return partitionings.stream().filter(keys::containsAll).findFirst().orElse(null);
  }

  /** Returns rows distributed by {@code keys}, or by a part of them, as the first partitioning. */
  Dataflow colocateRows(List<Integer> keys) {
    List<Integer> existing = findPartitioning(keys);
    return existing == null
        ? exchangeRows(keys)
        : new Dataflow(
            node,
            definitions,
            expiry,
            isAppendOnly,
            Lists.concatenate(List.of(existing), partitionings).stream().distinct().toList());
  }

  /** Returns rows distributed by exactly {@code keys}. */
  Dataflow exchangeRows(List<Integer> keys) {
    return partitionings.contains(keys)
        ? this
        : new Dataflow(
            new PlanNode.Exchange(node, keys), definitions, expiry, isAppendOnly, List.of(keys));
  }

  List<Integer> getAllPositions() {
    return IntStream.range(0, node.getOutputTypes().size()).boxed().toList();
  }

  /**
   * Applies the pending expiry and {@code validFrom} with a temporal filter, which stores the rows.
   * Only {@code keptIds} stay defined.
   */
  Dataflow enforceBounds(@Nullable Expression validFrom, BitSet keptIds) {
    if (expiry == null && validFrom == null) {
      return this;
    }
    Layout layout = new Layout();
    Expression start =
        validFrom == null
            ? null
            : new Column(
                layout.addColumn(TemporalBounds.roundUpToSecond(validFrom)), DataType.TIMESTAMPTZ);
    Map<Integer, Expression> kept = addColumns(layout, keptIds, validFrom != null);
    List<Integer> keys =
        kept.values().stream()
            .filter(value -> value instanceof Column)
            .map(value -> ((Column) value).index())
            .distinct()
            .toList();
    Dataflow input = materializeColumns(layout, new BitSet());
    // A row and its retraction must be on one task, also after the parallelism has changed.
    input =
        input.colocateRows(
            input.partitionings.isEmpty() && !keys.isEmpty() ? keys : input.getAllPositions());
    return new Dataflow(
        new PlanNode.TemporalFilter(
            input.node, start, input.expiry, input.partitionings.getFirst()),
        kept,
        null,
        false,
        input.partitionings);
  }

  /** Applies the pending expiry for a consumer that distributes the rows itself. */
  Dataflow retractExpiredRows(BitSet keptIds) {
    if (!isExpiringStream()) {
      return enforceBounds(null, keptIds);
    }
    Dataflow input = materializeColumns(new Layout(), keptIds);
    return new Dataflow(
        new PlanNode.Expire(input.node, requireNonNull(input.expiry)),
        input.definitions,
        null,
        false,
        List.of());
  }

  /**
   * Withholds the rows of an append-only dataflow until {@code validFrom}. The result is
   * append-only too, and its expiry stays pending. Only {@code keptIds} stay defined.
   */
  Dataflow delayRows(Expression validFrom, BitSet keptIds) {
    Layout layout = new Layout();
    int startColumn = layout.addColumn(TemporalBounds.roundUpToSecond(validFrom));
    Map<Integer, Expression> kept = addColumns(layout, keptIds, true);
    Dataflow input = materializeColumns(layout, new BitSet());
    List<List<Integer>> keptPartitionings = input.partitionings.stream().limit(1).toList();
    return new Dataflow(
        new PlanNode.Delay(
            input.node,
            startColumn,
            keptPartitionings.isEmpty() ? null : keptPartitionings.getFirst()),
        kept,
        input.expiry,
        true,
        keptPartitionings);
  }
}
