package io.termflow.dataflow.function;

import static io.termflow.core.type.TypeKind.BOOLEAN;
import static io.termflow.core.type.TypeKind.TEXT;
import static io.termflow.dataflow.function.Overload.ANY;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Value;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.value.ValueFormat;

/** Implements pg_input_is_valid. */
final class InputValidation {
  private InputValidation() {}

  static void defineOverloads(String name, Functions functions) {
    if (name.equals(Expressions.IS_VALID_INPUT)) {
      functions
          .define(BOOLEAN, TEXT, ANY)
          .markNonStrict()
          .markInfallible()
          .markExpensive()
          .computeObject(row -> row.isNull(0) ? null : Value.of(isValid(row) ? 1 : 0));
    }
  }

  /**
   * Text that PostgreSQL accepts and a cast here refuses is invalid, so a guarded cast succeeds.
   */
  private static boolean isValid(Arguments row) {
    DataType type = row.getType(1);
    try {
      ValueFormat.create(type, row.getZone())
          .parseText(row.getData(0), row.getStart(0), row.getEnd(0), VectorBuilder.create(type, 1));
      return true;
    } catch (TermflowException _) {
      return false;
    }
  }
}
