package io.termflow.sql.optimizer;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.sql.analysis.Columns;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.JoinCondition;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.analysis.PartialAggregation;
import io.termflow.sql.analysis.PlanProperties;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.Plans;
import io.termflow.sql.analysis.RankedRows;
import io.termflow.sql.logical.AggregateFunction;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.logical.LogicalPlan.Aggregate;
import io.termflow.sql.logical.LogicalPlan.Join;
import io.termflow.sql.logical.LogicalPlan.TopN;
import io.termflow.sql.logical.OrderKey;
import io.termflow.sql.normalizer.Streams;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Gives an operator without keys, which would run on one task, a hash bucket of each row as its
 * key. The buckets do not depend on the parallelism, so their state moves like that of other keys.
 */
public final class HashBuckets {
  private final PlannerContext context;

  public HashBuckets(PlannerContext context) {
    this.context = context;
  }

  public LogicalPlan optimizePlan(LogicalPlan plan) {
    return Plans.rewriteNodes(
        plan,
        node ->
            switch (node) {
              case Join join -> distributeJoin(join);
              case TopN topN -> distributeTopN(topN);
              case Aggregate aggregate -> distributeExtremes(aggregate);
              default -> node;
            });
  }

  /**
   * Joins each bucket of a window's events with a copy of a total. Each pair is still formed once.
   * A table has no bound on its size, so it is not copied.
   */
  private LogicalPlan distributeJoin(Join original) {
    Join join =
        original.kind() == JoinKind.INNER && Streams.isStream(original.right())
            ? new Join(JoinKind.INNER, original.right(), original.left(), original.condition())
            : original;
    Expression bucket = createBucket(join.left(), List.of(join.condition()));
    if (bucket == null
        || join.kind().isRightPreserved()
        || !Streams.isStream(join.left())
        || !PlanProperties.isUnique(join.right(), List.of())
        || !Streams.usesNow(join.left())
        || Failures.canFail(join.right())
        || Expressions.containsNow(join.condition())
        || !JoinCondition.split(join).listLeftKeys().isEmpty()) {
      return original;
    }
    Column copy = context.createColumn(DataType.BIGINT);
    List<Expression> copies = Collections.nCopies(Expressions.HASH_BUCKET_COUNT, Expressions.TRUE);
    return new Join(
        join.kind(),
        join.left(),
        new LogicalPlan.TableFunction(
            join.right(), "unnest", copies, context.createColumn(DataType.BOOLEAN), copy),
        Expressions.joinConjuncts(List.of(context.createCall("=", bucket, copy), join.condition())),
        join.markColumn());
  }

  /**
   * The first rows of all are among the first rows of their buckets. Rows with a unique key are
   * pruned more cheaply.
   */
  private LogicalPlan distributeTopN(TopN topN) {
    List<Expression> order = Lists.mapList(topN.order(), OrderKey::expression);
    Expression bucket = createBucket(topN.input(), order);
    if (bucket == null
        || !topN.keys().isEmpty()
        || topN.ranking() != Ranking.ROW_NUMBER
        || topN.limit() <= 0
        || topN.limit() > RankedRows.MAX_RANK_COUNT - topN.offset()
        || !retractsManyRows(topN.input())
        || (context.isEnabled(RankedRows.class) && RankedRows.find(topN, context) != null)
        // The operands of another key would break ties in the buckets, but not above them.
        || !order.stream().allMatch(Column.class::isInstance)
        || !areInfallible(order, topN.input())) {
      return topN;
    }
    LogicalPlan candidates =
        new TopN(
            topN.input(), List.of(bucket), topN.order(), 0, topN.offset() + topN.limit(), null);
    return Plans.mapInputs(topN, _ -> candidates);
  }

  /** Under retractions, an extreme stores every value, so no task can reduce its rows alone. */
  private LogicalPlan distributeExtremes(Aggregate aggregate) {
    List<Expression> arguments =
        aggregate.functions().stream().flatMap(function -> function.arguments().stream()).toList();
    Expression bucket = createBucket(aggregate.input(), arguments);
    if (bucket == null
        || !aggregate.keys().isEmpty()
        || aggregate.functions().isEmpty()
        || !aggregate.functions().stream().allMatch(HashBuckets::isCountOrExtreme)
        || aggregate.functions().stream().allMatch(function -> function.name().equals("count"))
        || !retractsManyRows(aggregate.input())
        || !areInfallible(arguments, aggregate.input())) {
      return aggregate;
    }
    PartialAggregation levels = PartialAggregation.split(aggregate.functions(), context);
    return levels.createAggregate(
        new Aggregate(
            aggregate.input(), List.of(context.createAssignment(bucket)), levels.partials()),
        List.of(),
        List.of());
  }

  private static boolean isCountOrExtreme(AggregateFunction function) {
    return Set.of("count", "min", "max").contains(function.name());
  }

  /** An aggregate is excluded, because it prunes its groups before a top-N itself. */
  private static boolean retractsManyRows(LogicalPlan plan) {
    return switch (plan) {
      case LogicalPlan.Scan scan ->
          !scan.isAppendOnly() && !PlanProperties.isUnique(scan, List.of());
      case LogicalPlan.Filter _, LogicalPlan.Project _ ->
          retractsManyRows(Plans.getInputs(plan).getFirst());
      case Join join ->
          Streams.hasRowPerEvent(join) && JoinCondition.split(join).residuals().isEmpty();
      default -> false;
    };
  }

  private static boolean areInfallible(List<Expression> expressions, LogicalPlan input) {
    return expressions.stream()
        .noneMatch(value -> Expressions.containsNow(value) || Failures.canFailInside(value, input));
  }

  /** Hashes the columns of {@code input} that {@code uses} read anyway; null if there are none. */
  private static @Nullable Expression createBucket(LogicalPlan input, List<Expression> uses) {
    BitSet ids = Columns.collectIds(uses);
    List<Expression> columns =
        input.getColumns().stream()
            .filter(column -> ids.get(column.index()) && areInfallible(List.of(column), input))
            .<Expression>map(column -> column)
            .distinct()
            .toList();
    return columns.isEmpty()
        ? null
        : new Expression.Call(Expressions.HASH_BUCKET, columns, DataType.BIGINT);
  }
}
