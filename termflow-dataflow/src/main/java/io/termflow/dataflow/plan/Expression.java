package io.termflow.dataflow.plan;

import io.termflow.core.batch.Value;
import io.termflow.core.schema.StoredName;
import io.termflow.core.type.DataType;
import java.util.List;

/** A typed scalar expression. Expressions are values: equal ones compute the same result. */
public sealed interface Expression {
  DataType type();

  /** An input column: its position in a dataflow plan, or its column id in a logical plan. */
  @StoredName("Column")
  record Column(int index, DataType type) implements Expression {}

  @StoredName("Literal")
  record Literal(Value value, DataType type) implements Expression {}

  /** A statement parameter, counted from 0. It is replaced by a literal before evaluation. */
  @StoredName("Parameter")
  record Parameter(int index, DataType type) implements Expression {}

  /** The time of the epoch or statement. */
  @StoredName("Now")
  record Now() implements Expression {
    @Override
    public DataType type() {
      return DataType.TIMESTAMPTZ;
    }
  }

  /**
   * A resolved function, operator, cast or conditional form. The name and the argument and result
   * types select the implementation.
   */
  @StoredName("Call")
  record Call(String name, List<Expression> arguments, DataType type) implements Expression {}
}
