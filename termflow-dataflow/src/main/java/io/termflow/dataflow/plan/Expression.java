package io.termflow.dataflow.plan;

import io.termflow.core.batch.Value;
import io.termflow.core.type.DataType;
import java.util.List;

/** A typed scalar expression. Expressions are values: equal ones compute the same result. */
public sealed interface Expression {
  DataType type();

  /** An input column: its position in a dataflow plan, or its column id in a logical plan. */
  record Column(int index, DataType type) implements Expression {}

  record Literal(Value value, DataType type) implements Expression {}

  /** A statement parameter, counted from 0. It is replaced by a literal before evaluation. */
  record Parameter(int index, DataType type) implements Expression {}

  /** The time of the epoch or statement. */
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
  record Call(String name, List<Expression> arguments, DataType type) implements Expression {}
}
