package io.termflow.sql.planner;

import static java.util.Objects.requireNonNull;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.index.IndexChoice;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.protocol.model.Checkpoint;
import io.termflow.protocol.model.CommittedEpoch;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.Lists;
import io.termflow.sql.planner.KeyFlows.KeyFlow;
import io.termflow.sql.planner.KeyFlows.SourceColumn;
import io.termflow.sql.planner.KeyFlows.SourceOrder;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The order in which a one-off query reads its views, so that the join keys of the earlier ones
 * restrict the later ones.
 */
public final class ViewReadPlan {
  /** A view and the size of its state, which stands in for its row count. */
  public record SizedView(Relation.View view, long stateBytes) {
    public static SizedView fromEpoch(Relation.View view, @Nullable CommittedEpoch epoch) {
      return new SizedView(
          view,
          epoch == null ? 0 : epoch.checkpoints().stream().mapToLong(Checkpoint::stateBytes).sum());
    }
  }

  /**
   * The read of one source.
   *
   * @param flows those that target this source, and whose origins earlier steps have read
   * @param isLimited whether {@code scan} has the order and the limit of a query that joins it
   */
  public record Step(
      int sourceIndex, Relation.View view, ScanSpec scan, List<KeyFlow> flows, boolean isLimited) {
    /** Returns the scan with a placeholder for the keys of each flow, which selects its index. */
    private ScanSpec addPlaceholders() {
      ScanSpec restricted = scan;
      for (KeyFlow flow : flows) {
        restricted = addConjunct(restricted, Expressions.createIsNull(getTargetColumn(flow)));
      }
      return restricted;
    }

    /** Restricts {@code current} to the {@code values}, of {@code type}, that {@code flow} has. */
    public ScanSpec restrictScan(
        ScanSpec current, KeyFlow flow, Collection<Value> values, DataType type) {
      List<Expression> arguments = new ArrayList<>(List.of(getTargetColumn(flow)));
      values.forEach(value -> arguments.add(new Expression.Literal(value, type)));
      String operator = values.size() == 1 ? Expressions.EQUAL : Expressions.IN;
      return addConjunct(current, new Expression.Call(operator, arguments, DataType.BOOLEAN));
    }

    private Expression.Column getTargetColumn(KeyFlow flow) {
      int column = scan.columns().get(flow.target().position());
      return new Expression.Column(column, view.columns().get(column).type());
    }

    private static ScanSpec addConjunct(ScanSpec scan, Expression conjunct) {
      return scan.withFilter(
          scan.filter() == null
              ? conjunct
              : Expressions.joinConjuncts(List.of(scan.filter(), conjunct)));
    }
  }

  private record Candidate(Step step, IndexChoice choice, long stateBytes) {}

  /** Lookups by key go first, then the limited read, then the most selective and the smallest. */
  private static final Comparator<Candidate> PRIORITY =
      Comparator.<Candidate, Boolean>comparing(
              candidate -> candidate.choice.kind() == IndexChoice.Kind.KEY_LOOKUP)
          .thenComparing(candidate -> candidate.step.scan.limit() >= 0)
          .thenComparingInt(candidate -> candidate.choice.score())
          .thenComparingLong(candidate -> -candidate.stateBytes);

  private final DataflowPlan plan;
  private final Map<Integer, SizedView> viewsBySourceIndex = new TreeMap<>();
  private final List<Step> steps = new ArrayList<>();

  /**
   * Plans the sources for which {@code views} returns a view. With {@code canLimit}, one of them
   * may get the query's order and limit, and the caller must then check that the result has enough
   * rows.
   */
  public ViewReadPlan(QueryPlan query, LongFunction<@Nullable SizedView> views, boolean canLimit) {
    plan = query.plan();
    for (int sourceIndex = 0; sourceIndex < plan.sources().size(); sourceIndex++) {
      SizedView view = views.apply(plan.sources().get(sourceIndex).relationId());
      if (view != null) {
        viewsBySourceIndex.put(sourceIndex, view);
      }
    }
    List<KeyFlow> flows = KeyFlows.listFlows(plan.root());
    boolean hasOnlyViews = viewsBySourceIndex.size() == plan.sources().size();
    SourceOrder order =
        canLimit && hasOnlyViews && plan.sources().size() > 1
            ? KeyFlows.findSourceOrder(query)
            : null;
    BitSet readSources = new BitSet();
    while (steps.size() < viewsBySourceIndex.size()) {
      Step next =
          viewsBySourceIndex.keySet().stream()
              .filter(sourceIndex -> !readSources.get(sourceIndex))
              .map(sourceIndex -> createCandidate(query, sourceIndex, flows, readSources, order))
              .max(PRIORITY)
              .orElseThrow()
              .step;
      steps.add(next);
      readSources.set(next.sourceIndex);
    }
  }

  public List<Step> getSteps() {
    return steps;
  }

  public DataType getColumnType(SourceColumn column) {
    return getColumn(column).type();
  }

  /** Returns what {@code EXPLAIN} appends to the scan of the source at {@code sourceIndex}. */
  String describeSource(int sourceIndex) {
    return steps.stream()
        .filter(step -> step.sourceIndex == sourceIndex)
        .map(this::describeStep)
        .collect(Collectors.joining());
  }

  private String describeStep(Step step) {
    StringBuilder text = new StringBuilder();
    if (step.isLimited) {
      text.append(" first_rows=").append(step.scan.limit());
    }
    if (!step.flows.isEmpty()) {
      text.append(" keys_from=")
          .append(
              Lists.mapList(
                  step.flows,
                  flow -> getView(flow.origin()).name() + "." + getColumn(flow.origin()).name()));
    }
    IndexChoice choice = step.view.chooseIndex(step.addPlaceholders());
    switch (choice.kind()) {
      case FULL_SCAN -> {}
      case KEY_LOOKUP, FIRST_COLUMN_LOOKUP, KEY_ORDER ->
          text.append(" index=(")
              .append(choice.kind().name().toLowerCase(Locale.ROOT).replace('_', ' '))
              .append(")");
      case DECLARED_INDEX ->
          text.append(" index=")
              .append(
                  step.view.indexes().get(step.view.listIndexKeys().indexOf(choice.keys())).name());
    }
    return text.toString();
  }

  private Candidate createCandidate(
      QueryPlan query,
      int sourceIndex,
      List<KeyFlow> flows,
      BitSet readSources,
      @Nullable SourceOrder order) {
    SizedView view = getSizedView(sourceIndex);
    ScanSpec scan = plan.sources().get(sourceIndex).scan();
    boolean isLimited = order != null && order.sourceIndex() == sourceIndex;
    List<Integer> columns = scan.columns();
    if (order != null && isLimited) {
      scan =
          scan.withLimit(
              Lists.mapList(order.keys(), key -> key.withColumn(columns.get(key.column()))),
              query.offset() + query.limit());
    }
    List<KeyFlow> availableFlows =
        flows.stream()
            .filter(
                flow ->
                    flow.target().sourceIndex() == sourceIndex
                        && readSources.get(flow.origin().sourceIndex()))
            .toList();
    Step step = new Step(sourceIndex, view.view, scan, availableFlows, isLimited);
    return new Candidate(step, view.view.chooseIndex(step.addPlaceholders()), view.stateBytes);
  }

  private Relation.ColumnDefinition getColumn(SourceColumn column) {
    ScanSpec scan = plan.sources().get(column.sourceIndex()).scan();
    return getView(column).columns().get(scan.columns().get(column.position()));
  }

  private Relation.View getView(SourceColumn column) {
    return getSizedView(column.sourceIndex()).view;
  }

  private SizedView getSizedView(int sourceIndex) {
    return requireNonNull(viewsBySourceIndex.get(sourceIndex));
  }
}
