package io.termflow.dataflow.operator;

import static java.util.Objects.requireNonNull;

import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.PlanNode;
import java.time.ZoneId;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates the {@link FailureSite} of each node of a plan. */
public final class FailureSites {
  private final FailureTable table;
  private final ZoneId zone;
  private final long maxJoinRowCount;
  private final IdentityHashMap<PlanNode, Integer> nodeIndexes = new IdentityHashMap<>();

  /**
   * The time at which a later operator expires a node's output row, which is never retracted then.
   */
  private final IdentityHashMap<PlanNode, Expression> expiries = new IdentityHashMap<>();

  public FailureSites(PlanNode root, String timeZone, int taskCount, FailureTable table) {
    this.table = table;
    zone = ZoneId.of(timeZone);
    List<PlanNode> nodes = listNodes(root);
    for (int index = 0; index < nodes.size(); index++) {
      nodeIndexes.put(nodes.get(index), index);
      deriveInputExpiries(nodes.get(index));
    }
    // A sixteenth of the range is reserved for the rows with small weights, which are not counted.
    maxJoinRowCount =
        Long.MAX_VALUE
            / 16
            * 15
            / taskCount
            / (1 + nodes.stream().mapToInt(FailureSites::countExtraBranches).sum());
  }

  /** Returns the most rows that one join may output on one task, so that their sum fits a long. */
  public long getMaxJoinRowCount() {
    return maxJoinRowCount;
  }

  /** Returns the number of row sets that {@code node} concatenates, minus 1. */
  private static int countExtraBranches(PlanNode node) {
    if (node instanceof PlanNode.Join join && join.kind().hasRightColumns()) {
      return (join.kind().isLeftPreserved() ? 1 : 0) + (join.kind().isRightPreserved() ? 1 : 0);
    }
    return node instanceof PlanNode.Union ? Math.max(0, node.getInputs().size() - 1) : 0;
  }

  /** Returns the nodes in pre-order. Checkpoints contain indexes into this list. */
  public static List<PlanNode> listNodes(PlanNode root) {
    List<PlanNode> nodes = new ArrayList<>();
    for (var pending = new ArrayDeque<>(List.of(root)); !pending.isEmpty(); ) {
      nodes.add(pending.pop());
      nodes.getLast().getInputs().reversed().forEach(pending::push);
    }
    return nodes;
  }

  public FailureTable getTable() {
    return table;
  }

  /** Creates the site for failures on the output rows of {@code node}. */
  public FailureSite createSite(PlanNode node) {
    return new FailureSite(
        table,
        requireNonNull(nodeIndexes.get(node)),
        node.getOutputTypes(),
        Stream.of(expiries.get(node), findFilterExpiry(node)).filter(Objects::nonNull).toList(),
        zone);
  }

  /** Returns the expiry of a filter that discards expired rows, and null for any other node. */
  private static @Nullable Expression findFilterExpiry(PlanNode node) {
    return node instanceof PlanNode.Filter filter
            && Expressions.isCall(filter.predicate(), Expressions.GREATER)
            && Expressions.getArguments(filter.predicate()).getLast() instanceof Expression.Now
        ? Expressions.getArguments(filter.predicate()).getFirst()
        : null;
  }

  private void deriveInputExpiries(PlanNode node) {
    setExpiry(node, findFilterExpiry(node));
    switch (node) {
      case PlanNode.TemporalFilter filter -> setExpiry(filter.input(), filter.expiry());
      case PlanNode.Aggregate aggregate -> setExpiry(aggregate.input(), aggregate.expiry());
      case PlanNode.SlidingAggregate aggregate ->
          setExpiry(aggregate.input(), aggregate.getPanes().expiry());
      case PlanNode.PackedJoin join -> setExpiry(join.stream().node(), join.stream().expiry());
      case PlanNode.LookupJoin join -> setExpiry(join.left().node(), join.left().expiry());
      case PlanNode.Expire expire -> setExpiry(expire.input(), expire.expiry());
      case PlanNode.TopN topN -> setExpiry(topN.input(), topN.expiry());
      case PlanNode.Window window -> setExpiry(window.input(), window.expiry());
      case PlanNode.Join join -> {
        setExpiry(join.left().node(), join.left().expiry());
        setExpiry(join.right().node(), join.right().expiry());
      }
      default -> {
        Expression expiry = expiries.get(node);
        if (expiry != null) {
          node.getInputs().forEach(input -> setExpiry(input, translateExpiry(node, expiry)));
        }
      }
    }
  }

  /** Expresses the expiry of the output of a stateless node by the columns of its input. */
  private static @Nullable Expression translateExpiry(PlanNode node, Expression expiry) {
    return switch (node) {
      case PlanNode.Project project ->
          Expressions.substituteColumns(
              expiry, column -> project.expressions().get(column.index()));
      case PlanNode.PartialAggregate aggregate ->
          Expressions.collectColumns(expiry).length() <= aggregate.groupKeys().size()
              ? Expressions.remapColumns(expiry, aggregate.groupKeys()::get)
              : null;
      case PlanNode.TableFunction function ->
          Expressions.collectColumns(expiry).length() <= function.input().getOutputTypes().size()
              ? expiry
              : null;
      case PlanNode.Filter _,
          PlanNode.Exchange _,
          PlanNode.Union _,
          PlanNode.RankFilter _,
          PlanNode.Delay _ ->
          expiry;
      default -> null;
    };
  }

  /** Creates the site for failures on the groups of {@code node}, which retracts them itself. */
  public FailureSite createGroupSite(PlanNode node) {
    return new FailureSite(
        table, requireNonNull(nodeIndexes.get(node)), node.getOutputTypes(), List.of(), zone);
  }

  /** Creates the site for failures on a left row followed by a right one. */
  public FailureSite createPairSite(PlanNode join) {
    return new FailureSite(
        table,
        requireNonNull(nodeIndexes.get(join)),
        join.getInputs().stream().flatMap(input -> input.getOutputTypes().stream()).toList(),
        List.of(),
        zone);
  }

  private void setExpiry(PlanNode node, @Nullable Expression expiry) {
    if (expiry != null) {
      expiries.putIfAbsent(node, expiry);
    }
  }
}
