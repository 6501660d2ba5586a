package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;
import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.analysis.PlanDefect;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QueryNode;
import io.termflow.sql.ast.QueryNode.CommonTable;
import io.termflow.sql.ast.QueryNode.Select;
import io.termflow.sql.ast.QueryNode.SelectItem;
import io.termflow.sql.ast.QueryNode.SetOperation;
import io.termflow.sql.ast.QueryNode.Values;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Binds queries: WITH, set operations and VALUES. */
final class QueryBinder {
  /**
   * Counted for each query, because a level of subqueries takes more stack than one of operators.
   */
  private static final int QUERY_DEPTH = 3;

  private static final Select SELECT_ALL =
      new Select(
          false,
          List.of(),
          List.of(new SelectItem(new ExpressionNode.Star(null), null)),
          List.of(),
          null,
          null,
          null,
          List.of());

  /** A row of VALUES, and the clause that has its subqueries. */
  record Row(List<Expression> values, Clause clause) {}

  private static final Set<TypeKind> INEXACT_KINDS =
      Set.of(TypeKind.REAL, TypeKind.DOUBLE, TypeKind.TIMESTAMPTZ);

  private static final Set<TypeKind> EXACT_NUMBER_KINDS =
      Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT, TypeKind.NUMERIC);

  private QueryBinder() {}

  static BoundRelation bindQuery(QueryNode query, Environment outer) {
    outer.context().getComplexity().changeDepth(QUERY_DEPTH);
    Environment environment = outer;
    Set<String> names = new HashSet<>();
    List<Environment.CommonTable> tables = new ArrayList<>();
    for (CommonTable table : query.commonTables()) {
      if (!names.add(table.name())) {
        throw createError(
            SqlState.DUPLICATE_ALIAS,
            "WITH query name " + quoteName(table.name()) + " specified more than once");
      }
      outer.context().getComplexity().countJoin();
      environment = environment.withCommonTable(table, false);
      tables.add(requireNonNull(environment.commonTables()));
    }
    BoundRelation relation =
        switch (query.body()) {
          case Select select ->
              SelectBinder.bindSelect(
                  query,
                  select,
                  new FromBinder(environment).bindFromClause(select.from()),
                  environment);
          case Values values ->
              bindTrailingClauses(query, bindValues(values, environment), environment);
          case SetOperation operation ->
              bindTrailingClauses(query, bindSetOperation(operation, environment), environment);
        };
    for (Environment.CommonTable table : tables.reversed()) {
      if (!table.isReferenced) {
        // An unused WITH query is still checked.
        bindCommonTable(table);
      }
    }
    outer.context().getComplexity().changeDepth(-QUERY_DEPTH);
    return relation;
  }

  static BoundRelation bindCommonTable(Environment.CommonTable table) {
    CommonTable definition = table.definition;
    if (table.isIncomplete) {
      throw TermflowException.createUnsupported("WITH RECURSIVE");
    }
    BoundRelation relation =
        bindQuery(
            definition.query(),
            definition.isRecursive()
                ? table.environment.withCommonTable(definition, true)
                : table.environment);
    return new BoundRelation(
        table.environment.context().addReference(table, relation.plan()),
        FromBinder.renameColumns(definition.name(), relation.names(), definition.columnNames()),
        Map.of());
  }

  /** Returns the plan of rows whose values have {@code types}. */
  static LogicalPlan createValuesPlan(List<Row> rows, List<DataType> types, BindContext context) {
    if (rows.stream().allMatch(row -> row.clause().getSteps().isEmpty())) {
      return new LogicalPlan.Values(
          rows.stream().map(Row::values).toList(),
          types.stream().map(context::createColumn).toList());
    }
    return context.createUnionAll(
        rows.stream()
            .map(
                row ->
                    context.createProject(
                        row.clause().attachSteps(LogicalPlan.SINGLE_ROW), row.values()))
            .toList());
  }

  private static BoundRelation bindTrailingClauses(
      QueryNode query, BoundRelation body, Environment environment) {
    if (query.order().isEmpty() && query.limit() == null && query.offset() == null) {
      return body;
    }
    Scope scope = new Scope(List.of(), Scope.createFields(body.names(), body.plan().getColumns()));
    return SelectBinder.bindSelect(
        query, SELECT_ALL, new FromBinder.Source(body.plan(), scope), environment);
  }

  private static BoundRelation bindValues(Values values, Environment environment) {
    BindContext context = environment.context();
    List<Row> rows = new ArrayList<>();
    for (List<ExpressionNode> nodes : values.rows()) {
      Clause clause = new Clause(environment, Scope.EMPTY, "VALUES");
      rows.add(new Row(new ExpressionBinder(clause).bindAll(nodes), clause));
    }
    List<List<Expression>> columnValues =
        convertCatalogTypes(rows.stream().map(Row::values).toList(), context);
    List<DataType> types = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (int index = 0; index < values.rows().getFirst().size(); index++) {
      int column = index;
      DataType type =
          BindContext.findCommonType(
              "VALUES", rows.stream().map(row -> row.values().get(column)).toList());
      rows.forEach(
          row ->
              row.values()
                  .set(
                      column,
                      context.coerceTo(row.values().get(column), type, CastContext.IMPLICIT)));
      types.add(type);
      names.add("column" + (column + 1));
    }
    return createRelation(createValuesPlan(rows, types, context), names, columnValues, context);
  }

  /** Converts each column of {@code rows} in place, and returns the values by column. */
  private static List<List<Expression>> convertCatalogTypes(
      List<List<Expression>> rows, BindContext context) {
    List<List<Expression>> columnValues = new ArrayList<>();
    for (int index = 0; index < rows.getFirst().size(); index++) {
      int column = index;
      List<Expression> values =
          context
              .getCatalogTypes()
              .convertAlternatives(rows.stream().map(row -> row.get(column)).toList());
      for (int row = 0; row < rows.size(); row++) {
        rows.get(row).set(column, values.get(row));
      }
      columnValues.add(values);
    }
    return columnValues;
  }

  private static BoundRelation createRelation(
      LogicalPlan plan,
      List<String> names,
      List<List<Expression>> columnValues,
      BindContext context) {
    for (int index = 0; index < names.size(); index++) {
      context.getCatalogTypes().inheritType(plan.getColumns().get(index), columnValues.get(index));
    }
    return new BoundRelation(plan, names, Map.of());
  }

  private static BoundRelation bindSetOperation(SetOperation operation, Environment environment) {
    BindContext context = environment.context();
    String construct = operation.operator().name();
    List<BoundRelation> inputs = new ArrayList<>();
    List<DataType> types = List.of();
    for (QueryNode input : operation.inputs()) {
      BoundRelation next = bindQuery(input, environment);
      if (!inputs.isEmpty() && next.names().size() != inputs.getFirst().names().size()) {
        throw createSyntaxError(
            "each " + construct + " query must have the same number of columns");
      }
      // PostgreSQL resolves the types pair by pair, so the earlier inputs keep their own.
      List<DataType> earlierTypes = types;
      types = mergeTypes(construct, earlierTypes, next);
      if (inputs.size() > 1
          && convertsInexactly(earlierTypes, types)
          && combineEarlierInputs(operation, inputs, context) instanceof BoundRelation combined) {
        if (dependsOnPairing(operation, inputs, types)) {
          context.getAvoidedDefects().add(PlanDefect.UNPAIRED_SET_TYPES);
        }
        inputs = new ArrayList<>(List.of(combined));
      }
      inputs.add(next);
    }
    return combineRelations(operation, inputs, context);
  }

  /**
   * Returns null for a stored view with a literal that is invalid in the type of {@code inputs}.
   * Release 6d0b823e read it in the common type of all inputs, so they must be combined at once.
   */
  private static @Nullable BoundRelation combineEarlierInputs(
      SetOperation operation, List<BoundRelation> inputs, BindContext context) {
    try {
      return combineRelations(operation, inputs, context);
    } catch (TermflowException failure) {
      if (context.getStoredNames() != null && failure.getSqlState().getCode().startsWith("22")) {
        return null;
      }
      throw failure;
    }
  }

  /**
   * Returns whether {@code types} converts a column of the earlier inputs to a type in which
   * distinct values can be equal. {@code earlierTypes} is UNKNOWN for a column that has only
   * literals so far.
   */
  private static boolean convertsInexactly(List<DataType> earlierTypes, List<DataType> types) {
    return earlierTypes.stream().noneMatch(type -> type.kind() == TypeKind.UNKNOWN)
        && IntStream.range(0, types.size())
            .anyMatch(
                column ->
                    types.get(column).kind() != earlierTypes.get(column).kind()
                        && INEXACT_KINDS.contains(types.get(column).getElementType().kind()));
  }

  /**
   * Returns false if converting {@code inputs} to {@code types} before their operation gives the
   * same rows.
   */
  private static boolean dependsOnPairing(
      SetOperation operation, List<BoundRelation> inputs, List<DataType> types) {
    String construct = operation.operator().name();
    return IntStream.range(0, types.size())
        .anyMatch(
            column -> {
              TypeKind target = types.get(column).kind();
              Set<TypeKind> kinds = collectKinds(inputs, column);
              return INEXACT_KINDS.contains(types.get(column).getElementType().kind())
                  && !kinds.contains(target)
                  && !(kinds.size() == 1 && construct.equals("UNION"))
                  && !(operation.isAll()
                      && construct.equals("UNION")
                      && EXACT_NUMBER_KINDS.containsAll(kinds))
                  && !(target == TypeKind.DOUBLE
                      && Set.of(TypeKind.SMALLINT, TypeKind.INTEGER).containsAll(kinds));
            });
  }

  private static Set<TypeKind> collectKinds(List<BoundRelation> inputs, int column) {
    return inputs.stream()
        .map(input -> input.getValues().get(column).type().kind())
        .collect(Collectors.toSet());
  }

  /** Returns the types of the columns with the further input {@code next}. */
  private static List<DataType> mergeTypes(
      String construct, List<DataType> earlierTypes, BoundRelation next) {
    List<Expression> values = next.getValues();
    List<DataType> types = new ArrayList<>();
    for (int column = 0; column < values.size(); column++) {
      DataType type = values.get(column).type();
      DataType earlier = earlierTypes.isEmpty() ? type : earlierTypes.get(column);
      types.add(
          earlier.equals(type)
              ? type
              : FunctionResolver.findCommonType(construct, List.of(earlier, type)));
    }
    return types;
  }

  private static BoundRelation combineRelations(
      SetOperation operation, List<BoundRelation> inputs, BindContext context) {
    String construct = operation.operator().name();
    List<String> names = inputs.getFirst().names();
    List<List<Expression>> values = inputs.stream().map(BoundRelation::getValues).toList();
    List<List<Expression>> columnValues = convertCatalogTypes(values, context);
    List<DataType> types =
        IntStream.range(0, names.size())
            .mapToObj(
                column ->
                    BindContext.findCommonType(
                        construct, values.stream().map(row -> row.get(column)).toList()))
            .toList();
    if (!(construct.equals("UNION") && operation.isAll())) {
      types.forEach(FunctionResolver::checkComparable);
    }
    List<LogicalPlan> plans = new ArrayList<>();
    for (List<Expression> row : values) {
      LogicalPlan input = inputs.get(plans.size()).plan();
      List<Expression> coerced =
          IntStream.range(0, names.size())
              .mapToObj(
                  column ->
                      context.coerceTo(row.get(column), types.get(column), CastContext.IMPLICIT))
              .toList();
      plans.add(coerced.equals(input.getColumns()) ? input : context.createProject(input, coerced));
    }
    return createRelation(
        combineInputs(
            LogicalPlan.SetOperation.Kind.valueOf(construct), operation.isAll(), plans, context),
        names,
        columnValues,
        context);
  }

  private static LogicalPlan combineInputs(
      LogicalPlan.SetOperation.Kind kind,
      boolean isAll,
      List<LogicalPlan> plans,
      BindContext context) {
    if (kind != LogicalPlan.SetOperation.Kind.INTERSECT) {
      // Both a UNION b UNION c and a EXCEPT b EXCEPT c can combine b and c with UNION ALL.
      return context.createSetOperation(
          kind, isAll, plans.getFirst(), context.createUnionAll(plans.subList(1, plans.size())));
    }
    LogicalPlan plan = plans.getFirst();
    for (LogicalPlan right : plans.subList(1, plans.size())) {
      context.getComplexity().countJoin();
      plan = context.createSetOperation(kind, isAll, plan, right);
    }
    return plan;
  }
}
