package io.termflow.sql.binder;

import io.termflow.sql.ast.QueryNode;
import org.jspecify.annotations.Nullable;

/**
 * What a query can name besides its own FROM clause.
 *
 * @param outer the clause that contains the query, if the query can name that clause's columns
 * @param commonTables the innermost visible WITH query
 */
record Environment(
    BindContext context, @Nullable Clause outer, @Nullable CommonTable commonTables) {
  /** A WITH query. It is bound again for each reference, in the environment of its definition. */
  static final class CommonTable {
    final QueryNode.CommonTable definition;
    final Environment environment;

    /** Whether the query is being bound, so that a reference to it is recursive. */
    final boolean isIncomplete;

    boolean isReferenced;

    CommonTable(QueryNode.CommonTable definition, Environment environment, boolean isIncomplete) {
      this.definition = definition;
      this.environment = environment;
      this.isIncomplete = isIncomplete;
    }
  }

  static Environment createRoot(BindContext context) {
    return new Environment(context, null, null);
  }

  Environment withOuter(Clause clause) {
    return new Environment(context, clause, commonTables);
  }

  Environment withCommonTable(QueryNode.CommonTable definition, boolean isIncomplete) {
    return new Environment(context, outer, new CommonTable(definition, this, isIncomplete));
  }

  @Nullable CommonTable findCommonTable(String name) {
    CommonTable table = commonTables;
    while (table != null && !table.definition.name().equals(name)) {
      table = table.environment.commonTables;
    }
    return table;
  }
}
