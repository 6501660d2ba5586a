package io.termflow.coordinator.view;

import io.termflow.core.batch.Value;
import io.termflow.core.type.TypeKind;
import io.termflow.dataflow.expression.Expressions;
import io.termflow.dataflow.plan.DataflowPlan;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.catalog.RelationCatalog;
import io.termflow.protocol.model.Relation;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The values that a row must have to pass a scan's filter; any row can if {@code columns} is empty.
 * The log evaluates these equalities before the other conjuncts, so a row with other values cannot
 * raise an error either.
 */
record ScanKey(long relationId, List<Integer> columns, List<Value> values) {
  /** The types in one set are equal in SQL exactly if their {@link Value}s are. */
  private static final List<Set<TypeKind>> COMPARABLE_KINDS =
      List.of(
          Set.of(TypeKind.SMALLINT, TypeKind.INTEGER, TypeKind.BIGINT),
          Set.of(TypeKind.TEXT, TypeKind.VARCHAR),
          Set.of(TypeKind.UUID),
          Set.of(TypeKind.BOOLEAN),
          Set.of(TypeKind.DATE));

  /**
   * Returns the keys of all scans of a view. They have no columns if the view reads another view or
   * a source's table, whose epochs end at prescribed offsets.
   */
  static List<ScanKey> listKeys(RelationCatalog catalog, long viewId) {
    List<DataflowPlan.Source> sources = catalog.getView(viewId).plan().sources();
    boolean canSkipRows =
        sources.stream()
            .allMatch(
                source ->
                    catalog.findRelationById(source.relationId()) instanceof Relation.Table table
                        && table.source() == null);
    return sources.stream()
        .map(source -> fromFilter(source.relationId(), canSkipRows ? source.scan().filter() : null))
        .distinct()
        .toList();
  }

  static ScanKey fromFilter(long relationId, @Nullable Expression filter) {
    Map<Integer, Value> valuesByColumn = new TreeMap<>();
    for (Expression conjunct :
        filter == null ? List.<Expression>of() : Expressions.splitConjuncts(filter)) {
      int column = Expressions.findEqualityColumn(conjunct);
      if (column >= 0
          && conjunct instanceof Expression.Call(_, List<Expression> operands, _)
          && operands.getLast() instanceof Expression.Literal literal
          && areComparable(operands.getFirst().type().kind(), literal.type().kind())) {
        valuesByColumn.put(column, literal.value());
      }
    }
    return new ScanKey(
        relationId, List.copyOf(valuesByColumn.keySet()), List.copyOf(valuesByColumn.values()));
  }

  private static boolean areComparable(TypeKind first, TypeKind second) {
    return COMPARABLE_KINDS.stream()
        .anyMatch(kinds -> kinds.contains(first) && kinds.contains(second));
  }
}
