package io.termflow.sql.binder;

import io.termflow.dataflow.plan.Expression;
import io.termflow.sql.logical.LogicalPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A bound query.
 *
 * @param untypedValues by column position, the literals and parameters whose type the consumer may
 *     decide; the plan has them as text
 */
record BoundRelation(LogicalPlan plan, List<String> names, Map<Integer, Expression> untypedValues) {
  /** Returns each column or, if it is untyped, its value. */
  List<Expression> getValues() {
    List<Expression> values = new ArrayList<>(plan.getColumns());
    untypedValues.forEach(values::set);
    return values;
  }
}
