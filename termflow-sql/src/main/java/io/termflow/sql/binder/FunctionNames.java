package io.termflow.sql.binder;

import static java.util.Objects.requireNonNull;

import io.termflow.core.SqlState;
import io.termflow.core.type.DataType;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.FunctionReference;
import io.termflow.sql.ast.QualifiedName;
import io.termflow.sql.ast.TypeName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Resolves the functions that DROP, ALTER and GRANT name. */
public final class FunctionNames {
  private FunctionNames() {}

  /** Fails with 42883 if {@code reference} does not exist. */
  public static Relation.PlainView getFunction(Catalog catalog, FunctionReference reference) {
    if (findFunction(catalog, reference) instanceof Relation.PlainView function) {
      return function;
    }
    if (reference.name().getQualifier() instanceof String schema && !catalog.hasSchema(schema)) {
      throw Errors.createError(
          SqlState.INVALID_SCHEMA_NAME, "schema " + Errors.quoteName(schema) + " does not exist");
    }
    throw Errors.createError(SqlState.UNDEFINED_FUNCTION, describeMissing(reference));
  }

  static Relation.@Nullable PlainView findFunction(Catalog catalog, FunctionReference reference) {
    QualifiedName name = reference.name();
    List<Relation.PlainView> functions = catalog.listFunctions(name.getQualifier(), name.getName());
    if (reference.parameterTypes() instanceof List<TypeName> typeNames) {
      List<DataType> types = bindTypes(typeNames);
      return functions.stream()
          .filter(
              function -> requireNonNull(function.signature()).listParameterTypes().equals(types))
          .findFirst()
          .orElse(null);
    }
    if (functions.stream().map(Relation::getLocalName).distinct().count() > 1) {
      throw Errors.createError(
          SqlState.AMBIGUOUS_FUNCTION,
          "function name " + Errors.quoteName(name) + " is not unique; add its parameter types");
    }
    return functions.isEmpty() ? null : functions.getFirst();
  }

  static String describeMissing(FunctionReference reference) {
    String name = reference.name().toString();
    return "function "
        + (reference.parameterTypes() instanceof List<TypeName> typeNames
            ? FunctionSignature.formatName(name, bindTypes(typeNames))
            : name)
        + " does not exist";
  }

  private static List<DataType> bindTypes(List<TypeName> names) {
    return names.stream().map(FunctionBinder::bindType).toList();
  }
}
