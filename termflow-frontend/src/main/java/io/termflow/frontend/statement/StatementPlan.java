package io.termflow.frontend.statement;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.value.ArrayValue;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.frontend.cluster.CatalogVersion;
import io.termflow.frontend.cluster.ProvisionalIds;
import io.termflow.frontend.limits.Limits;
import io.termflow.frontend.privilege.Authority;
import io.termflow.frontend.settings.Settings;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.StatementNode;
import io.termflow.sql.binder.Binder;
import io.termflow.sql.binder.Binding;
import io.termflow.sql.binder.BoundStatement;
import io.termflow.sql.planner.Planner;
import io.termflow.sql.planner.PreparedQuery;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that is bound, and whose query is planned, for one catalog version, time zone and
 * scope. It is immutable, so sessions share it.
 *
 * @param query the query whose rows the statement returns, copies or inserts
 * @param epochArguments the argument of each termflow.get_epoch call, by its virtual relation's id
 */
public record StatementPlan(
    CatalogVersion catalog,
    List<DataType> declaredTypes,
    ZoneId zone,
    Binding binding,
    @Nullable PlannedQuery query,
    Map<Long, Expression> epochArguments,
    List<Relation> namedRelations,
    PlanScope scope) {
  /** {@code constantViews} is set by the first execution, unless they depend on its parameters. */
  public record PlannedQuery(
      PreparedQuery prepared,
      List<ResultColumn> columns,
      List<Relation> relations,
      AtomicReference<@Nullable ScannedViews> constantViews) {}

  public static StatementPlan create(
      StatementNode node, List<DataType> declaredTypes, CatalogVersion catalog, Settings settings) {
    return create(node, declaredTypes, Map.of(), catalog, settings);
  }

  private static StatementPlan create(
      StatementNode node,
      List<DataType> declaredTypes,
      Map<Integer, Value> inlinedValues,
      CatalogVersion catalog,
      Settings settings) {
    SessionCatalog names = new SessionCatalog(catalog, settings);
    if (node instanceof StatementNode.Query
        || node instanceof StatementNode.CopyTo
        || node instanceof StatementNode.DeclareCursor
        || node instanceof StatementNode.CreateTableAs
        || node instanceof StatementNode.Insert
        || node instanceof StatementNode.Update
        || node instanceof StatementNode.Delete) {
      names.enableStatementTime();
      names.expandStagedViews();
    }
    ZoneId zone = settings.getZone();
    List<SignalCalls.SignalCall> signalCalls = SignalCalls.findCalls(node);
    Binding binding =
        Binder.bindStatement(
            SignalCalls.replaceWithArguments(node, signalCalls),
            declaredTypes,
            inlinedValues,
            names,
            zone);
    BoundStatement.Query query =
        switch (binding.statement()) {
          case BoundStatement.Query select -> select;
          case BoundStatement.CopyTo copy -> copy.query();
          case BoundStatement.Insert(_, BoundStatement.QueryRows rows, _, _) -> rows.query();
          case BoundStatement.CreateTableAs create when create.hasData() -> create.query();
          case BoundStatement.Explain explain when !explain.isView() -> explain.query();
          default -> null;
        };
    return new StatementPlan(
        catalog,
        declaredTypes,
        zone,
        binding,
        query == null ? null : planQuery(query, zone, signalCalls),
        names.getEpochArguments(),
        names.listNamedRelations(),
        names.createScope());
  }

  public boolean isValidFor(
      List<DataType> types, CatalogVersion currentCatalog, Settings settings, Authority authority) {
    return catalog.isEquivalentTo(currentCatalog)
        && declaredTypes.equals(types)
        && zone.equals(settings.getZone())
        && scope.isValidFor(currentCatalog, settings, authority);
  }

  /** Returns whether it names a materialized view that its transaction has not committed. */
  public boolean readsStagedView() {
    return namedRelations.stream()
        .anyMatch(
            relation ->
                relation instanceof Relation.View && ProvisionalIds.isProvisional(relation));
  }

  /** Returns the plan for one execution, in which the inlined parameters are literals. */
  public StatementPlan inlineParameters(
      PreparedStatement statement, List<Value> parameters, Settings settings) {

    if (binding.inlinedIndexes().isEmpty()) {
      return this;
    }
    Map<Integer, Value> inlinedValues = new HashMap<>();
    for (int index : binding.inlinedIndexes()) {
      Value value = parameters.get(index);
      if (binding.parameterTypes().get(index).kind().isArray()
          && !value.isNull()
          && ArrayValue.fromValue(value).size() > Limits.MAX_ARRAY_ELEMENTS) {
        throw new TermflowException(
            SqlState.PROGRAM_LIMIT_EXCEEDED,
            "array parameter $"
                + (index + 1)
                + " of ANY or ALL exceeds the limit of "
                + Limits.MAX_ARRAY_ELEMENTS
                + " elements");
      }
      inlinedValues.put(index, value);
    }
    return create(
        requireNonNull(statement.parsed.node),
        binding.parameterTypes(),
        inlinedValues,
        catalog,
        settings);
  }

  public List<Value> parseParameters(List<RawParameter> parameters) {
    List<DataType> types = binding.parameterTypes();
    if (parameters.size() < types.size()) {
      throw new TermflowException(
          SqlState.UNDEFINED_PARAMETER, "there is no parameter $" + types.size());
    }
    List<Value> values = new ArrayList<>(types.size());
    for (int index = 0; index < types.size(); index++) {
      byte[] bytes = parameters.get(index).bytes();
      values.add(
          bytes == null
              ? Value.NULL
              : ValueFormat.create(types.get(index), zone)
                  .parseValue(bytes, parameters.get(index).isBinary()));
    }
    return values;
  }

  private static PlannedQuery planQuery(
      BoundStatement.Query query, ZoneId zone, List<SignalCalls.SignalCall> signalCalls) {
    List<DataType> types = query.getColumnTypes();
    List<ResultColumn> columns =
        IntStream.range(0, types.size())
            .mapToObj(index -> new ResultColumn(query.columnNames().get(index), types.get(index)))
            .toList();
    return new PlannedQuery(
        Planner.planQuery(query.plan(), zone.getId()),
        SignalCalls.describeResults(columns, signalCalls),
        query.relations(),
        new AtomicReference<>());
  }
}
