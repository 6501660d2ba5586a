package io.termflow.protocol.model;

import io.termflow.core.type.DataType;
import io.termflow.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The layout of the state that a table with a primary key can keep beside its rows. The log stores
 * state rows with the table's own, and only a read that asks for them receives them.
 */
public final class StateTable {
  private StateTable() {}

  /**
   * Returns a table of a name, the key columns of {@code table} and a value. All but the value form
   * its primary key. The key columns are NULL in an entry that belongs to no key.
   */
  public static Relation.Table createDefinition(Relation.Table table) {
    List<DataType> types = new ArrayList<>();
    types.add(DataType.of(TypeKind.BYTEA));
    table.primaryKey().forEach(column -> types.add(table.columns().get(column).type()));
    types.add(DataType.of(TypeKind.BYTEA));
    return new Relation.Table(
        table.id(),
        table.name(),
        types.stream().map(type -> new Relation.ColumnDefinition("", type, false, null)).toList(),
        IntStream.range(0, types.size() - 1).boxed().toList(),
        1,
        -1);
  }
}
