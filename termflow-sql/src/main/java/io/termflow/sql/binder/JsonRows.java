package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.quoteName;
import static java.util.Objects.requireNonNull;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.ast.ExpressionNode;
import io.termflow.sql.ast.QualifiedName;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * Binds the arguments of the functions that convert a row to JSON. No value has a row type, so a
 * row becomes a JSON object before the call.
 */
final class JsonRows {
  private static final Set<String> JSONB_FUNCTIONS =
      Set.of(
          "to_jsonb", "jsonb_build_array", "jsonb_build_object", "jsonb_agg", "jsonb_object_agg");

  /** A call has at most 100 arguments. */
  private static final int MAX_MEMBERS_PER_CALL = 50;

  private final ExpressionBinder binder;
  private final BindContext context;

  JsonRows(ExpressionBinder binder) {
    this.binder = binder;
    context = binder.getContext();
  }

  /** Binds the arguments of any call. DISTINCT would sort the rows, and not their objects. */
  List<Expression> bindArguments(ExpressionNode.FunctionCall call) {
    String name = call.name().getName();
    if (!JSONB_FUNCTIONS.contains(name) || call.modifiers().isDistinct()) {
      return binder.bindAll(call.arguments());
    }
    context.getComplexity().countNodes(call.arguments().size());
    List<Expression> arguments = new ArrayList<>();
    for (ExpressionNode node : call.arguments()) {
      boolean isKey = name.contains("object") && arguments.size() % 2 == 0;
      arguments.add(isKey ? binder.bindExpression(node) : bindValue(node));
    }
    return arguments;
  }

  private Expression bindValue(ExpressionNode node) {
    return switch (node) {
      case ExpressionNode.RowConstructor row -> {
        context.getComplexity().changeDepth(1);
        List<Scope.Field> fields = new ArrayList<>();
        for (ExpressionNode field : row.fields()) {
          // As in a select list, a star stands for the columns.
          List<Expression> values =
              field instanceof ExpressionNode.Star(QualifiedName relation)
                  ? listColumns(relation)
                  : List.of(bindValue(field));
          values.forEach(value -> fields.add(new Scope.Field("f" + (fields.size() + 1), value)));
        }
        context.getComplexity().changeDepth(-1);
        yield createObject(fields);
      }
      case ExpressionNode.Star(QualifiedName name) when name != null -> bindRelation(name);
      case ExpressionNode.ColumnReference(QualifiedName name)
          when binder.getClause().isWholeRow(name) ->
          bindRelation(name);
      default -> binder.bindExpression(node);
    };
  }

  private List<Expression> listColumns(@Nullable QualifiedName relation) {
    return binder.getClause().expandStar(relation).stream().map(Scope.Field::value).toList();
  }

  /** Only a primary key tells a row of NULLs from the missing row of an outer join. */
  private Expression bindRelation(QualifiedName name) {
    List<Expression> values = listColumns(name);
    Scope.NamedRelation relation = requireNonNull(binder.getClause().findRelation(name));
    if (relation.scalarValue() != null) {
      return values.getFirst();
    }
    Expression object = createObject(Scope.createFields(relation.memberNames(), values));
    if (!relation.isNullExtended()) {
      return object;
    }
    if (relation.primaryKey().isEmpty()) {
      throw TermflowException.createUnsupported(
          "whole-row reference "
              + quoteName(name)
              + " to an input of an outer join that has no primary key");
    }
    return Expressions.createIf(
        Expressions.createIsNull(relation.primaryKey().getFirst()),
        Expressions.createNull(DataType.JSONB),
        object);
  }

  private Expression createObject(List<Scope.Field> fields) {
    context.getComplexity().countNodes(2 * fields.size());
    return fields.stream()
        .gather(Gatherers.windowFixed(MAX_MEMBERS_PER_CALL))
        .map(this::buildMembers)
        .reduce((left, right) -> context.resolveCall("||", left, right))
        .orElseGet(() -> buildMembers(List.of()));
  }

  private Expression buildMembers(List<Scope.Field> fields) {
    List<Expression> arguments = new ArrayList<>();
    for (Scope.Field field : fields) {
      arguments.add(Expressions.createText(field.name()));
      arguments.add(field.value());
    }
    return context.resolveCall("jsonb_build_object", arguments);
  }
}
