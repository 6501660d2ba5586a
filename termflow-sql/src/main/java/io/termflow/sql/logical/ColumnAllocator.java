package io.termflow.sql.logical;

import io.termflow.core.type.DataType;
import io.termflow.dataflow.plan.Expression.Column;

/** Creates the columns of one query, each with an id that no other column of it has. */
public final class ColumnAllocator {
  private int nextId;

  public ColumnAllocator() {
    this(0);
  }

  public ColumnAllocator(int firstId) {
    nextId = firstId;
  }

  public Column createColumn(DataType type) {
    return new Column(nextId++, type);
  }
}
