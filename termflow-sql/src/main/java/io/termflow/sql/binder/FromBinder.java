package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.dataflow.plan.Expression.Column;
import io.termflow.protocol.model.InputBinding;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.FromNode.Alias;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Binds the FROM clause of one SELECT. */
final class FromBinder {
  record Source(LogicalPlan plan, Scope scope) {}

  private final Environment environment;
  private final BindContext context;

  FromBinder(Environment environment) {
    this.environment = environment;
    this.context = environment.context();
  }

  Source bindFromClause(List<FromNode> items) {
    if (items.isEmpty()) {
      return new Source(LogicalPlan.SINGLE_ROW, Scope.EMPTY);
    }
    Source source = bindItem(items.getFirst(), environment);
    for (FromNode item : items.subList(1, items.size())) {
      source =
          bindJoin(
              new FromNode.Join(FromNode.JoinKind.INNER, item, item, null, List.of(), false),
              source,
              environment);
    }
    return source;
  }

  /** Replaces the first of {@code names} by {@code aliases}. */
  static List<String> renameColumns(String relationName, List<String> names, List<String> aliases) {
    if (aliases.size() > names.size()) {
      throw createError(
          SqlState.INVALID_COLUMN_REFERENCE,
          "table "
              + quoteName(relationName)
              + " has "
              + names.size()
              + " columns available but "
              + aliases.size()
              + " columns specified");
    }
    return IntStream.range(0, names.size())
        .mapToObj(
            index ->
                index < aliases.size() && !InputBinding.isRemoved(names.get(index))
                    ? aliases.get(index)
                    : names.get(index))
        .toList();
  }

  /** {@code lateral} also has the names of the items to the left of {@code item}. */
  private Source bindItem(FromNode item, Environment lateral) {
    context.getComplexity().changeDepth(1);
    Source source =
        switch (item) {
          case FromNode.NamedTable table -> bindNamedTable(table);
          case FromNode.DerivedTable table -> {
            BoundRelation relation =
                QueryBinder.bindQuery(table.query(), table.isLateral() ? lateral : environment);
            yield table.alias() == null
                ? new Source(
                    relation.plan(),
                    new Scope(
                        List.of(),
                        Scope.createFields(relation.names(), relation.plan().getColumns())))
                : createSource(relation.plan(), relation.names(), table.alias());
          }
          case FromNode.FunctionTable function -> bindFunction(function, lateral);
          case FromNode.Join join -> bindJoin(join, bindItem(join.left(), lateral), lateral);
          case FromNode.AliasedJoin(FromNode join, Alias alias) ->
              applyAlias(bindItem(join, lateral), alias);
        };
    context.getComplexity().changeDepth(-1);
    return source;
  }

  /** The plan does not depend on the columns that have names, which ALTER TABLE changes. */
  private Source applyAlias(Source joined, Alias alias) {
    List<Scope.Field> fields = joined.scope().fields();
    List<Expression> values =
        Stream.concat(joined.plan().getColumns().stream(), fields.stream().map(Scope.Field::value))
            .distinct()
            .toList();
    LogicalPlan plan = context.createProject(joined.plan(), values);
    List<Column> columns = plan.getColumns();
    List<Scope.Field> renamed =
        Scope.createFields(
            renameColumns(
                alias.name(), fields.stream().map(Scope.Field::name).toList(), alias.columnNames()),
            fields.stream().map(field -> columns.get(values.indexOf(field.value()))).toList());
    return new Source(plan, Scope.createForRelation(alias.name(), renamed, List.of()));
  }

  private Source bindNamedTable(FromNode.NamedTable table) {
    Alias alias = getAlias(table.alias(), table.name());
    Environment.CommonTable commonTable =
        table.name().getQualifier() == null
            ? environment.findCommonTable(table.name().getName())
            : null;
    if (commonTable == null) {
      InputBinding binding = context.findInputBinding(table.name());
      Relation relation =
          binding == null ? context.getRelation(table.name()) : context.getRelation(binding);
      binding = binding == null ? context.createInputBinding(relation) : binding;
      context.recordRead(relation);
      Source source = bindScan(relation, binding, alias);
      return table.alias() == null
          ? new Source(
              source.plan(), source.scope().withSchema(getSchema(table.name(), relation, binding)))
          : source;
    }
    BoundRelation relation = QueryBinder.bindCommonTable(commonTable);
    return createSource(relation.plan(), relation.names(), alias);
  }

  /** Returns the schema in which {@code name} was found when it got its {@code binding}. */
  private static String getSchema(QualifiedName name, Relation relation, InputBinding binding) {
    int prefixLength = binding.name().length() - name.getName().length();
    return Objects.requireNonNullElse(
        name.getQualifier(),
        relation.id() < 0
            ? "pg_catalog"
            : prefixLength == 0 ? Schema.PUBLIC : binding.name().substring(0, prefixLength - 1));
  }

  private Source bindScan(Relation relation, Alias alias) {
    return bindScan(relation, InputBinding.fromRelation(relation), alias);
  }

  private Source bindScan(Relation relation, InputBinding binding, Alias alias) {
    LogicalPlan plan =
        relation instanceof Relation.PlainView view
            ? context.expandView(view)
            : context.createScan(relation);
    List<Scope.Field> fields =
        Scope.createFields(
            renameColumns(alias.name(), binding.columnNames(), alias.columnNames()),
            binding.positions().stream()
                .map(
                    position ->
                        // A relation without columns has only removed ones.
                        plan.getColumns().isEmpty()
                            ? Expressions.createNull(DataType.TEXT)
                            : plan.getColumns().get(position))
                .toList());
    List<Integer> primaryKey =
        relation instanceof Relation.Table table
                && binding.positions().containsAll(table.primaryKey())
            ? table.primaryKey().stream().map(binding.positions()::indexOf).toList()
            : List.of();
    return new Source(plan, Scope.createForRelation(alias.name(), fields, primaryKey));
  }

  /** A function other than a table function yields one row. */
  private Source bindFunction(FromNode.FunctionTable function, Environment lateral) {
    CallBinder.checkSchema(function.name(), context);
    String name = function.name().getName();
    Alias alias = getAlias(function.alias(), function.name());
    Clause clause = new Clause(lateral, Scope.EMPTY, "functions in FROM");
    ExpressionBinder binder = new ExpressionBinder(clause);
    if (SetFunction.isSetFunction(name)) {
      SetFunction call = SetFunction.bindCall(name, function.arguments(), binder);
      Column column = context.createColumn(call.type());
      Column ordinality = function.hasOrdinality() ? context.createColumn(DataType.BIGINT) : null;
      LogicalPlan plan =
          new LogicalPlan.TableFunction(
              clause.attachSteps(LogicalPlan.SINGLE_ROW),
              call.sourceName(),
              call.arguments(),
              column,
              ordinality);
      List<Expression> values = new ArrayList<>(call.projection().apply(column));
      List<String> names =
          new ArrayList<>(JsonSetFunctions.listColumnNames(name, alias.name(), values.size()));
      if (ordinality != null) {
        values.add(ordinality);
        names.add("ordinality");
      }
      Source source =
          createSource(
              values.equals(plan.getColumns()) ? plan : context.createProject(plan, values),
              names,
              alias);
      return values.size() > 1
          ? source
          : new Source(source.plan(), Scope.createForScalar(alias.name(), source.scope().fields()));
    }
    if (function.hasOrdinality()) {
      throw TermflowException.createUnsupported("WITH ORDINALITY for function " + function.name());
    }
    if (function.arguments().stream().allMatch(FromBinder::isConstant)) {
      List<Expression> arguments = function.arguments().stream().map(binder::bindTyped).toList();
      Relation relation = context.getCatalog().findTableFunction(function.name(), arguments);
      if (relation != null) {
        return bindScan(relation, alias);
      }
    }
    Expression value =
        binder.bindTyped(
            new ExpressionNode.FunctionCall(
                function.name(), function.arguments(), ExpressionNode.CallModifiers.NONE));
    return createSource(
        context.createProject(clause.attachSteps(LogicalPlan.SINGLE_ROW), List.of(value)),
        List.of(alias.name()),
        alias);
  }

  private static boolean isConstant(ExpressionNode node) {
    ExpressionNode operand = node instanceof ExpressionNode.Cast cast ? cast.operand() : node;
    return operand instanceof ExpressionNode.StringConstant
        || operand instanceof ExpressionNode.NumberConstant
        || operand instanceof ExpressionNode.ParameterReference;
  }

  /** Joins the bound {@code left} with the right item of {@code join}. */
  private Source bindJoin(FromNode.Join join, Source left, Environment lateral) {
    context.getComplexity().countJoin();
    Clause leftClause =
        new Clause(lateral, left.scope(), "the FROM clause of their own query level");
    Source right = bindItem(join.right(), lateral.withOuter(leftClause));
    return new JoinBinder(environment, join, left, right, leftClause.isReferenced()).bindJoin();
  }

  private static Source createSource(LogicalPlan plan, List<String> names, Alias alias) {
    List<Scope.Field> fields =
        Scope.createFields(
            renameColumns(alias.name(), names, alias.columnNames()), plan.getColumns());
    return new Source(plan, Scope.createForRelation(alias.name(), fields, List.of()));
  }

  private static Alias getAlias(@Nullable Alias alias, QualifiedName name) {
    return alias == null ? new Alias(name.getName(), List.of()) : alias;
  }
}
