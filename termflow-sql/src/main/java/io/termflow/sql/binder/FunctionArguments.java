package io.termflow.sql.binder;

import io.termflow.core.SqlState;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.FunctionSignature;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values of the parameters of the SQL function {@code functionName} while its body is bound.
 */
record FunctionArguments(
    String functionName, FunctionSignature signature, List<Expression> values) {
  /** Returns the arguments for checking a definition. {@code name} is that in the catalog. */
  static FunctionArguments createNulls(String name, String schema, FunctionSignature signature) {
    return create(
        name,
        schema,
        signature,
        signature.listParameterTypes().stream().<Expression>map(Expressions::createNull).toList());
  }

  /**
   * {@code name} is that in the catalog, which can have the suffix of an unfinished replacement.
   */
  static FunctionArguments create(
      String name, String schema, FunctionSignature signature, List<Expression> values) {
    return new FunctionArguments(
        name.substring(
            Schema.qualifyName(schema, "").length(), name.lastIndexOf(signature.formatName(""))),
        signature,
        values);
  }

  Expression getValue(int number) {
    if (number < 1 || number > values.size()) {
      throw Errors.createError(
          SqlState.UNDEFINED_PARAMETER,
          "there is no parameter $" + number + " in function " + Errors.quoteName(functionName));
    }
    return values.get(number - 1);
  }

  /** Resolves {@code parameter} or {@code function.parameter}; returns null for any other name. */
  @Nullable Expression findValue(QualifiedName name) {
    int index = signature.findParameter(name.getName());
    return index >= 0
            && (name.parts().size() == 1
                || name.equals(QualifiedName.of(functionName, name.getName())))
        ? values.get(index)
        : null;
  }
}
