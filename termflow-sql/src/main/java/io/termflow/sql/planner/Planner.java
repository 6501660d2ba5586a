package io.termflow.sql.planner;

import io.termflow.dataflow.operator.FailureSites;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.dataflow.plan.PlanNode;
import io.termflow.dataflow.window.WindowOperator;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.analysis.InputWindows;
import io.termflow.sql.analysis.PartialSums;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.analysis.PlannerContext;
import io.termflow.sql.analysis.RankedRows;
import io.termflow.sql.logical.ColumnAllocator;
import io.termflow.sql.logical.LogicalPlan;
import io.termflow.sql.normalizer.ClockJoins;
import io.termflow.sql.normalizer.GroupingSets;
import io.termflow.sql.normalizer.Normalizer;
import io.termflow.sql.normalizer.OrderInheritance;
import io.termflow.sql.normalizer.PartitionAggregates;
import io.termflow.sql.normalizer.PredicatePushdown;
import io.termflow.sql.normalizer.RankLimits;
import io.termflow.sql.normalizer.ReproducibleAggregates;
import io.termflow.sql.normalizer.ScaledBranches;
import io.termflow.sql.normalizer.SubqueryGuards;
import io.termflow.sql.normalizer.SubqueryHoisting;
import io.termflow.sql.normalizer.TieBreaking;
import io.termflow.sql.normalizer.WindowedCalls;
import io.termflow.sql.optimizer.ConstantJoins;
import io.termflow.sql.optimizer.DimensionChains;
import io.termflow.sql.optimizer.EagerAggregation;
import io.termflow.sql.optimizer.EagerTopN;
import io.termflow.sql.optimizer.ExistenceReduction;
import io.termflow.sql.optimizer.ExtremeJoins;
import io.termflow.sql.optimizer.HashBuckets;
import io.termflow.sql.optimizer.OperandDomains;
import io.termflow.sql.physical.AdditiveJoins;
import io.termflow.sql.physical.IgnoredDuplicates;
import io.termflow.sql.physical.KeyedTables;
import io.termflow.sql.physical.LookupJoinPlanner;
import io.termflow.sql.physical.NearestJoins;
import io.termflow.sql.physical.PhysicalPlanner;
import io.termflow.sql.physical.TopNPruning;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Turns logical plans into executable ones. The result has the root's columns, in order. */
public final class Planner {
  /** The rewrites that only reduce the cost of a view. */
  private static final List<Class<?>> OPTIONAL_RULES =
      List.of(
          AdditiveJoins.class,
          ConstantJoins.class,
          DimensionChains.class,
          EagerAggregation.class,
          EagerTopN.class,
          ExistenceReduction.class,
          ExtremeJoins.class,
          GroupingSets.class,
          HashBuckets.class,
          IgnoredDuplicates.class,
          KeyedTables.class,
          LookupJoinPlanner.class,
          NearestJoins.class,
          OperandDomains.class,
          PartitionAggregates.class,
          RankLimits.class,
          RankedRows.class,
          ScaledBranches.class,
          TopNPruning.class,
          WindowedCalls.class);

  private static final int PARTIAL_SUMS_VERSION = 3;
  private static final int KEYED_TABLES_VERSION = 4;

  private Planner() {}

  /** Plans a materialized view, or refuses one that cannot be maintained with SQLSTATE 0A000. */
  public static DataflowPlan planView(LogicalPlan query, String timeZone) {
    return planView(query, timeZone, _ -> false);
  }

  /**
   * Plans a view without the optional rewrites whose names satisfy {@code isDisabled}, for tests.
   */
  public static DataflowPlan planView(
      LogicalPlan query, String timeZone, Predicate<String> isDisabled) {
    LogicalPlan root = OrderInheritance.rewritePlan(query);
    PlannerContext context = PlannerContext.create(root, timeZone);
    OPTIONAL_RULES.stream()
        .filter(rule -> isDisabled.test(rule.getSimpleName()))
        .forEach(context.disabledRules()::add);
    return planView(root, context)
        .withInputWindows(InputWindows.findWindows(query, context.zone()));
  }

  /**
   * Returns the defects that can affect the rows of {@code stored}, which is a plan of {@code
   * query}.
   */
  public static List<PlanDefect> findDefects(
      LogicalPlan query, Set<PlanDefect> binderDefects, DataflowPlan stored) {
    Set<PlanDefect> orderDefects = EnumSet.noneOf(PlanDefect.class);
    LogicalPlan root = OrderInheritance.rewritePlan(query, orderDefects);
    PlannerContext context = PlannerContext.create(root, stored.timeZone());
    context.avoidedDefects().addAll(binderDefects);
    context.avoidedDefects().addAll(orderDefects);
    CallDefects.recordDefects(root, context);
    if (stored.plannerVersion() < PARTIAL_SUMS_VERSION) {
      // Such a plan does not mark its partial sums, which must not make it differ from this one.
      context.disabledRules().add(PartialSums.class);
    }
    if (stored.plannerVersion() < KEYED_TABLES_VERSION) {
      context.disabledRules().addAll(List.of(KeyedTables.class, RankedRows.class));
    }
    DataflowPlan current = planView(root, context);
    if (current.root().equals(stored.root()) && current.sources().equals(stored.sources())) {
      context.avoidedDefects().removeIf(defect -> !defect.isInEvaluation());
    } else {
      context.avoidedDefects().add(PlanDefect.NEEDLESS_OVERFLOW);
    }
    List<PlanNode> storedNodes = FailureSites.listNodes(stored.root());
    if (storedNodes.stream().anyMatch(NearestJoins::ignoresRetractions)) {
      context.avoidedDefects().add(PlanDefect.IGNORED_RETRACTIONS);
    }
    if (storedNodes.stream()
        .anyMatch(
            node ->
                node instanceof PlanNode.Window window
                    && window.isInputAppendOnly()
                    && window.expiry() != null
                    && WindowOperator.remembersPrefixes(window))) {
      context.avoidedDefects().add(PlanDefect.STALE_WINDOW_PREFIX);
    }
    return context.avoidedDefects().stream()
        .filter(defect -> defect.isPresentIn(stored.plannerVersion()))
        .toList();
  }

  /**
   * Names the optional rewrites that change the plan of a view, to measure the coverage of tests.
   */
  public static List<String> listAppliedRules(LogicalPlan query, String timeZone) {
    LogicalPlan root = OrderInheritance.rewritePlan(query);
    PlannerContext context = PlannerContext.create(root, timeZone);
    planView(root, context);
    return context.appliedRules().stream().map(Class::getSimpleName).sorted().toList();
  }

  private static DataflowPlan planView(LogicalPlan root, PlannerContext context) {
    List<Column> columns = root.getColumns();
    LogicalPlan plan = optimizePlan(root, context, /* isOneOff= */ false);
    plan =
        applyRule(
            PartitionAggregates.class,
            new PartitionAggregates(context)::optimizePlan,
            plan,
            context);
    plan =
        applyRule(OperandDomains.class, new OperandDomains(context)::optimizePlan, plan, context);
    plan = applyRule(ConstantJoins.class, new ConstantJoins(context)::optimizePlan, plan, context);
    plan = applyRule(HashBuckets.class, new HashBuckets(context)::optimizePlan, plan, context);
    plan = new ClockJoins(context).rewritePlan(plan);
    return new PhysicalPlanner(context, false).planView(plan, columns);
  }

  public static PreparedQuery planQuery(LogicalPlan root, String timeZone) {
    return new QueryTemplate(OrderInheritance.rewritePlan(root), timeZone);
  }

  /** Makes the rows that a bound plan chooses among ties depend only on the rows of its inputs. */
  public static LogicalPlan breakTies(
      LogicalPlan plan, ColumnAllocator allocator, Set<PlanDefect> avoidedDefects) {
    return TieBreaking.makeDeterministic(
        OrderInheritance.inheritOrders(plan, allocator, avoidedDefects), _ -> true);
  }

  /** Returns one line per operator. {@code relations} resolves the ids of the sources. */
  public static List<String> explainPlan(DataflowPlan plan, Function<Long, Relation> relations) {
    return new PlanExplainer(plan, relations).getLines();
  }

  /** Like {@link #explainPlan}, with the indexes and join keys of each scan of a view. */
  public static List<String> explainQuery(
      DataflowPlan plan, ViewReadPlan reads, Function<Long, Relation> relations) {
    return new PlanExplainer(plan, relations, reads::describeSource, new HashMap<>()).getLines();
  }

  /** Describes each operator of a view whose state can grow as long as input arrives. */
  public static List<String> findUnboundedState(
      DataflowPlan plan, Function<Long, Relation> relations) {
    return new PlanExplainer(plan, relations).getUnboundedState();
  }

  static LogicalPlan optimizePlan(LogicalPlan root, PlannerContext context, boolean isOneOff) {
    LogicalPlan guarded = new SubqueryGuards(context, root).rewritePlan();
    LogicalPlan normalized =
        new Normalizer(context).normalizePlan(new SubqueryHoisting(context).rewritePlan(guarded));
    LogicalPlan plan =
        applyRule(
            ReproducibleAggregates.class,
            new ReproducibleAggregates(context)::rewritePlan,
            normalized,
            context);
    plan = new PredicatePushdown(context).optimizePlan(plan);
    plan = applyRule(DimensionChains.class, DimensionChains::optimizePlan, plan, context);
    plan = applyRule(ExtremeJoins.class, new ExtremeJoins(context)::optimizePlan, plan, context);
    plan =
        applyRule(
            ExistenceReduction.class, new ExistenceReduction(context)::optimizePlan, plan, context);
    plan =
        applyRule(EagerTopN.class, new EagerTopN(context, isOneOff)::optimizePlan, plan, context);
    return applyRule(
        EagerAggregation.class,
        new EagerAggregation(context, isOneOff)::optimizePlan,
        plan,
        context);
  }

  private static LogicalPlan applyRule(
      Class<?> rule,
      UnaryOperator<LogicalPlan> rewriter,
      LogicalPlan plan,
      PlannerContext context) {
    LogicalPlan rewritten = context.isEnabled(rule) ? rewriter.apply(plan) : plan;
    if (!rewritten.equals(plan)) {
      context.appliedRules().add(rule);
    }
    return rewritten;
  }
}
