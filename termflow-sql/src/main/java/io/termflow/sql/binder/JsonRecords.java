package io.termflow.sql.binder;

import static io.termflow.sql.binder.Errors.createError;
import static io.termflow.sql.binder.Errors.createSyntaxError;
import static io.termflow.sql.binder.Errors.quoteName;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.function.CastContext;
import io.termflow.dataflow.function.FunctionResolver;
import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.ast.FromNode;
import io.termflow.sql.ast.TypeName;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Binds jsonb_to_record and jsonb_to_recordset as projections of jsonb_array_elements. */
final class JsonRecords {
  private JsonRecords() {}

  static boolean isDefined(String name) {
    return name.equals("jsonb_to_record") || name.equals("jsonb_to_recordset");
  }

  static SetFunction bindCall(
      FromNode.FunctionTable function, List<String> columnNames, ExpressionBinder binder) {
    String name = function.name().getName();
    checkColumns(function, columnNames);
    BindContext context = binder.getContext();
    List<Expression> arguments = binder.bindAll(function.arguments());
    if (arguments.size() != 1
        || !FunctionResolver.canCast(
            arguments.getFirst().type(), DataType.JSONB, CastContext.IMPLICIT)) {
      throw SetFunction.createUndefined(name, arguments);
    }
    Expression array = context.coerceTo(arguments.getFirst(), DataType.JSONB, CastContext.IMPLICIT);
    if (name.equals("jsonb_to_record")) {
      // NULL yields one row of NULLs.
      Expression emptyObject = context.resolveCall("jsonb_build_object", List.of());
      array =
          context.resolveCall(
              "jsonb_build_array", context.resolveCall(Expressions.COALESCE, array, emptyObject));
    }
    SetFunction elements =
        JsonSetFunctions.bindCall(
            "jsonb_array_elements",
            List.of(context.resolveCall(Expressions.CHECK_JSON_RECORDS, array)),
            context);
    return elements.withProjection(
        row -> {
          Expression object = elements.projection().apply(row).getFirst();
          return IntStream.range(0, columnNames.size())
              .mapToObj(
                  index ->
                      bindMember(
                          object,
                          columnNames.get(index),
                          function.columnTypes().get(index),
                          context))
              .toList();
        });
  }

  private static void checkColumns(FromNode.FunctionTable function, List<String> columnNames) {
    if (function.columnTypes().isEmpty()) {
      throw createSyntaxError(
          "function " + function.name() + " needs a column definition list, such as AS r (id int)");
    }
    if (function.hasOrdinality()) {
      throw createSyntaxError("WITH ORDINALITY cannot be used with a column definition list");
    }
    Set<String> names = new HashSet<>();
    for (String name : columnNames) {
      if (!names.add(name)) {
        throw createError(
            SqlState.DUPLICATE_COLUMN, "column " + quoteName(name) + " specified more than once");
      }
    }
  }

  /** As in COPY, the member's text is the input of the type, and a longer string is an error. */
  private static Expression bindMember(
      Expression object, String name, TypeName typeName, BindContext context) {
    DataType type = TypeBinder.bindType(typeName);
    if (type.kind().isArray() || CatalogTypes.isCatalogType(typeName)) {
      throw TermflowException.createUnsupported(
          "the type of " + quoteName(name) + " in a column definition list");
    }
    Expression key = Expressions.createText(name);
    Expression text = context.resolveCall("->>", object, key);
    if (type.kind() == TypeKind.JSONB || type.kind() == TypeKind.JSON) {
      return Expressions.createIf(
          Expressions.createIsNull(text),
          Expressions.createNull(type),
          context.resolveCast(context.resolveCall("->", object, key), type));
    }
    return FunctionResolver.canCast(DataType.TEXT, type, CastContext.ASSIGNMENT)
        ? context.coerceTo(text, type, CastContext.ASSIGNMENT)
        : context.resolveCast(text, type);
  }
}
