package io.termflow.sql.planner;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.AggregateCall;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.JoinKind;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.plan.PlanNode.Aggregate;
import io.termflow.dataflow.plan.PlanNode.Clock;
import io.termflow.dataflow.plan.PlanNode.Exchange;
import io.termflow.dataflow.plan.PlanNode.Filter;
import io.termflow.dataflow.plan.PlanNode.Join;
import io.termflow.dataflow.plan.PlanNode.Project;
import io.termflow.dataflow.plan.PlanNode.Scan;
import io.termflow.dataflow.plan.PlanNode.TableFunction;
import io.termflow.dataflow.plan.PlanNode.TemporalFilter;
import io.termflow.dataflow.plan.PlanNode.TopN;
import io.termflow.dataflow.plan.PlanNode.Union;
import io.termflow.dataflow.plan.PlanNode.Values;
import io.termflow.dataflow.plan.PlanNode.Window;
import io.termflow.dataflow.plan.Ranking;
import io.termflow.dataflow.plan.ScanSpec;
import io.termflow.dataflow.plan.SortKey;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.Failures;
import io.termflow.sql.analysis.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Describes a physical plan, and finds the state that nothing in the query bounds. */
final class PlanExplainer {
  /**
   * What is known about a node's output.
   *
   * @param isUnbounded whether its row count can grow as long as events are appended
   */
  private record Output(List<String> names, boolean isUnbounded) {}

  private static final int MAX_NAME_LENGTH = 100;

  private final DataflowPlan plan;
  private final Function<Long, Relation> relations;
  private final IntFunction<String> scanSuffixes;
  private final List<String> lines = new ArrayList<>();
  private final List<String> unboundedState = new ArrayList<>();

  /** For each view that a plan reads, directly or not, whether its result is unbounded. */
  private final Map<Long, Boolean> unboundedViews;

  private final boolean isResultUnbounded;

  PlanExplainer(DataflowPlan plan, Function<Long, Relation> relations) {
    this(plan, relations, _ -> "", new HashMap<>());
  }

  /** {@code scanSuffixes} returns further text for the scan of each source index. */
  PlanExplainer(
      DataflowPlan plan,
      Function<Long, Relation> relations,
      IntFunction<String> scanSuffixes,
      Map<Long, Boolean> unboundedViews) {
    this.scanSuffixes = scanSuffixes;
    this.plan = plan;
    this.relations = relations;
    this.unboundedViews = unboundedViews;
    isResultUnbounded = describeNode(plan.root(), 0).isUnbounded();
    if (isResultUnbounded) {
      unboundedState.add("the result keeps a row for each input row or group");
    }
  }

  List<String> getLines() {
    return lines;
  }

  List<String> getUnboundedState() {
    return unboundedState;
  }

  private Output describeNode(PlanNode node, int depth) {
    int lineIndex = lines.size();
    lines.add("");
    List<Output> inputs = Lists.mapList(node.getInputs(), input -> describeNode(input, depth + 1));
    List<String> names = inputs.isEmpty() ? List.of() : inputs.getFirst().names();
    boolean isInputUnbounded = inputs.stream().anyMatch(Output::isUnbounded);
    String text = formatNode(node, names, inputs);
    String growth = describeGrowth(node, inputs, isInputUnbounded);
    if (growth != null) {
      unboundedState.add(text + " keeps " + growth);
    }
    lines.set(
        lineIndex,
        "  ".repeat(depth) + text + (growth == null ? "" : " [unbounded state: " + growth + "]"));
    boolean isUnbounded =
        switch (node) {
          case Scan scan -> isUnbounded(getRelation(scan));
          case PlanNode.SlidingAggregate _, PlanNode.PackedJoin _, PlanNode.Expire _ -> false;
          case PlanNode.Filter filter ->
              isInputUnbounded && !Failures.selectsFailingRows(filter.predicate());
          case TemporalFilter filter -> isInputUnbounded && filter.expiry() == null;
          case Aggregate aggregate -> growth != null && !aggregate.groupKeys().isEmpty();
          case TopN topN -> growth != null && (!topN.groupKeys().isEmpty() || topN.limit() < 0);
          case Window window ->
              growth != null && !(window.isRowPerGroup() && window.groupKeys().isEmpty());
          case PlanNode.LookupJoin join ->
              inputs.getFirst().isUnbounded() && join.left().expiry() == null;
          case Join join ->
              join.kind().hasRightColumns()
                  ? growth != null
                  : inputs.getFirst().isUnbounded() && join.left().expiry() == null;
          default -> isInputUnbounded;
        };
    return new Output(getNames(node, names, inputs), isUnbounded);
  }

  private boolean isUnbounded(Relation relation) {
    return switch (relation) {
      case Relation.Table table -> table.primaryKey().isEmpty();
      case Relation.View view -> {
        Boolean isUnbounded = unboundedViews.get(view.id());
        if (isUnbounded == null) {
          isUnbounded =
              new PlanExplainer(view.plan(), relations, _ -> "", unboundedViews).isResultUnbounded;
          unboundedViews.put(view.id(), isUnbounded);
        }
        yield isUnbounded;
      }
      case Relation.PlainView _ -> false;
    };
  }

  private static @Nullable String describeGrowth(
      PlanNode node, List<Output> inputs, boolean isInputUnbounded) {
    if (!isInputUnbounded) {
      return null;
    }
    return switch (node) {
      case Aggregate aggregate when aggregate.expiry() == null ->
          !aggregate.groupKeys().isEmpty()
              ? "every group"
              : !aggregate.isInputAppendOnly()
                      && aggregate.calls().stream()
                          .anyMatch(
                              call ->
                                  call.kind() == AggregateCall.Kind.MIN
                                      || call.kind() == AggregateCall.Kind.MAX)
                  ? "every distinct value"
                  : null;
      case TopN topN when topN.expiry() == null ->
          !topN.isInputAppendOnly() || topN.limit() < 0
              ? "every row"
              : topN.groupKeys().isEmpty() ? null : "every group";
      case Window window when window.expiry() == null -> "every row";
      case TemporalFilter filter when filter.expiry() == null -> "every row";
      case PlanNode.KeyedTable _ -> "every row";
      case Join join -> {
        boolean isLeft = inputs.getFirst().isUnbounded() && join.left().expiry() == null;
        boolean isRight = inputs.getLast().isUnbounded() && join.right().expiry() == null;
        yield isLeft && isRight
            ? "every row of both inputs"
            : isLeft ? "every left row" : isRight ? "every right row" : null;
      }
      default -> null;
    };
  }

  private String formatNode(PlanNode node, List<String> names, List<Output> inputs) {
    return switch (node) {
      case Scan scan -> formatScan(scan);
      case Values values -> "Values rows=" + values.rows().size();
      case Clock _ -> "Clock";
      case Filter filter -> "Filter " + formatExpression(filter.predicate(), names);
      case Project project ->
          "Project "
              + Lists.mapList(
                  project.expressions(), expression -> formatExpression(expression, names));
      case Union _ -> "Union";
      case PlanNode.PackedJoin join ->
          "PackedJoin"
              + formatColumns("left_keys", join.stream().keys(), names)
              + formatColumns("right_keys", join.table().keys(), inputs.getLast().names())
              + formatOption("left_expiry", join.stream().expiry(), names);
      case PlanNode.Expire expire -> "Expire" + formatOption("expiry", expire.expiry(), names);
      case PlanNode.KeyedTable table -> "KeyedTable" + formatColumns("keys", table.keys(), names);
      case PlanNode.LookupJoin join ->
          "Lookup"
              + formatNode(
                  new Join(
                      join.kind(),
                      join.left(),
                      join.right(),
                      join.areNullsEqual(),
                      join.residual()),
                  names,
                  inputs);
      case PlanNode.Delay delay -> "Delay until=" + names.get(delay.startColumn());
      case PlanNode.SlidingAggregate aggregate ->
          "SlidingAggregate"
              + formatColumns("keys", aggregate.groupKeys(), names)
              + " calls="
              + formatCalls(aggregate.getPanes(), names)
              + " expiry="
              + names.get(aggregate.expiryColumn());
      case PlanNode.PartialAggregate aggregate ->
          "PartialAggregate"
              + formatColumns("keys", aggregate.groupKeys(), names)
              + " calls="
              + formatCalls(aggregate.toAggregate(), names);
      case PlanNode.AdditiveJoin _ -> "AdditiveJoin";
      case PlanNode.Candidates candidates ->
          "TopCandidates"
              + formatOrder(List.of(candidates.key()), names)
              + " ranks="
              + candidates.rankCount();
      case PlanNode.RankFilter filter ->
          "RankFilter"
              + formatColumns("keys", filter.groupKeys(), names)
              + formatColumns("members", filter.memberKeys(), names)
              + " value="
              + names.get(filter.valueColumn())
              + " ranks="
              + filter.rankCount();
      case Exchange exchange ->
          exchange.keys().isEmpty()
              ? "Exchange to one task"
              : "Exchange" + formatColumns("keys", exchange.keys(), names);
      case TemporalFilter filter ->
          "TemporalFilter"
              + formatOption("valid_from", filter.validFrom(), names)
              + formatOption("expiry", filter.expiry(), names);
      case Aggregate aggregate ->
          "Aggregate"
              + formatColumns("keys", aggregate.groupKeys(), names)
              + " calls="
              + formatCalls(aggregate, names)
              + (aggregate.isInputAppendOnly() ? " append-only" : "")
              + formatOption("expiry", aggregate.expiry(), names);
      case TopN topN ->
          "TopN"
              + formatColumns("keys", topN.groupKeys(), names)
              + formatOrder(topN.order(), names)
              + (topN.offset() > 0 ? " offset=" + topN.offset() : "")
              + (topN.limit() < 0 ? "" : " limit=" + topN.limit())
              + (topN.ranking() == Ranking.ROW_NUMBER
                  ? ""
                  : " by=" + topN.ranking().name().toLowerCase(Locale.ROOT))
              + (topN.isInputAppendOnly() ? " append-only" : "")
              + formatOption("expiry", topN.expiry(), names);
      case Window window ->
          (window.isRowPerGroup() ? "OrderedAggregate" : "Window")
              + formatColumns("keys", window.groupKeys(), names)
              + formatOrder(window.order(), names)
              + " calls="
              + formatCalls(window, names)
              + formatOption("expiry", window.expiry(), names);
      case TableFunction function ->
          "TableFunction " + formatCall(function.kind(), function.argumentColumns(), names);
      case Join join -> {
        List<String> rightNames = inputs.getLast().names();
        yield "Join "
            + join.kind().name().toLowerCase(Locale.ROOT)
            + formatColumns("left_keys", join.left().keys(), names)
            + formatColumns("right_keys", join.right().keys(), rightNames)
            + formatOption("condition", join.residual(), Lists.concatenate(names, rightNames))
            + (join.nearestColumn() < 0
                ? ""
                : " nearest=" + Lists.concatenate(names, rightNames).get(join.nearestColumn()))
            + (join.left().isSealed() ? " left_sealed" : "")
            + (join.right().isSealed() ? " right_sealed" : "")
            + formatOption("left_expiry", join.left().expiry(), names)
            + formatOption("right_expiry", join.right().expiry(), rightNames);
      }
    };
  }

  private List<String> getNames(PlanNode node, List<String> names, List<Output> inputs) {
    List<String> outputNames =
        switch (node) {
          case Scan scan ->
              Lists.mapList(
                  getSpec(scan).columns().subList(0, scan.types().size()),
                  getColumnNames(scan)::get);
          case Values values ->
              IntStream.rangeClosed(1, values.types().size())
                  .mapToObj(number -> "column" + number)
                  .toList();
          case Clock _ -> List.of("now");
          case PlanNode.LookupJoin _ ->
              Lists.concatenate(
                  Lists.concatenate(names, inputs.getLast().names()), List.of("has_match"));
          case PlanNode.PartialAggregate aggregate ->
              getNames(aggregate.toAggregate(), names, inputs);
          case PlanNode.PackedJoin _ -> Lists.concatenate(names, inputs.getLast().names());
          case PlanNode.SlidingAggregate aggregate ->
              Lists.concatenate(
                  Lists.mapList(aggregate.groupKeys(), names::get),
                  formatCalls(aggregate.getPanes(), names));
          case Project project ->
              Lists.mapList(
                  project.expressions(), expression -> formatExpression(expression, names));
          case Aggregate aggregate ->
              Lists.concatenate(
                  Lists.mapList(aggregate.groupKeys(), names::get), formatCalls(aggregate, names));
          case TopN topN ->
              topN.hasRowNumber() ? Lists.concatenate(names, List.of("row_number")) : names;
          case Window window ->
              Lists.concatenate(
                  window.isRowPerGroup() ? Lists.mapList(window.groupKeys(), names::get) : names,
                  formatCalls(window, names));
          case TableFunction function ->
              Lists.concatenate(
                  names, List.of(function.kind().name().toLowerCase(Locale.ROOT), "ordinality"));
          case Join join ->
              Lists.concatenate(
                  names,
                  join.kind().hasRightColumns()
                      ? inputs.getLast().names()
                      : join.kind() == JoinKind.MARK ? List.of("has_match") : List.of());
          case Filter _,
              Union _,
              Exchange _,
              TemporalFilter _,
              PlanNode.AdditiveJoin _,
              PlanNode.Candidates _,
              PlanNode.Delay _,
              PlanNode.KeyedTable _,
              PlanNode.Expire _,
              PlanNode.RankFilter _ ->
              names;
        };
    return Lists.mapList(
        outputNames,
        name ->
            name.length() > MAX_NAME_LENGTH ? name.substring(0, MAX_NAME_LENGTH) + "..." : name);
  }

  private String formatScan(Scan scan) {
    ScanSpec spec = getSpec(scan);
    List<String> names = getColumnNames(scan);
    return "Scan "
        + getRelation(scan).name()
        + formatColumns("columns", spec.columns(), names)
        + formatOption("filter", spec.filter(), names)
        + formatOrder(spec.order(), names)
        + (spec.limit() < 0 ? "" : " limit=" + spec.limit())
        + scanSuffixes.apply(scan.sourceIndex());
  }

  private ScanSpec getSpec(Scan scan) {
    return plan.sources().get(scan.sourceIndex()).scan();
  }

  private Relation getRelation(Scan scan) {
    return relations.apply(plan.sources().get(scan.sourceIndex()).relationId());
  }

  private List<String> getColumnNames(Scan scan) {
    return Lists.mapList(getRelation(scan).columns(), Relation.ColumnDefinition::name);
  }

  private static List<String> formatCalls(Aggregate aggregate, List<String> names) {
    return Lists.mapList(
        aggregate.calls(),
        call ->
            call.argumentColumn() < 0
                ? "count(*)"
                : formatCall(call.kind(), List.of(call.argumentColumn()), names));
  }

  private static List<String> formatCalls(Window window, List<String> names) {
    return Lists.mapList(
        window.calls(), call -> formatCall(call.kind(), call.argumentColumns(), names));
  }

  private static String formatCall(Enum<?> kind, List<Integer> arguments, List<String> names) {
    return kind.name().toLowerCase(Locale.ROOT)
        + "("
        + String.join(", ", Lists.mapList(arguments, names::get))
        + ")";
  }

  private static String formatColumns(String label, List<Integer> columns, List<String> names) {
    return columns.isEmpty() ? "" : " " + label + "=" + Lists.mapList(columns, names::get);
  }

  private static String formatOrder(List<SortKey> order, List<String> names) {
    return order.isEmpty()
        ? ""
        : " order="
            + Lists.mapList(
                order,
                key ->
                    names.get(key.column())
                        + (key.isDescending() ? " DESC" : "")
                        + (key.areNullsFirst() == key.isDescending()
                            ? ""
                            : key.areNullsFirst() ? " NULLS FIRST" : " NULLS LAST"));
  }

  private static String formatOption(
      String label, @Nullable Expression expression, List<String> names) {
    return expression == null ? "" : " " + label + "=" + formatExpression(expression, names);
  }

  private static String formatExpression(Expression expression, List<String> names) {
    return Expressions.formatExpression(expression, names::get);
  }
}
