package io.termflow.sql.binder;

import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that a session can use. A virtual relation, such as termflow.views, is a {@link
 * Relation.Table} with a negative id; the frontend supplies its rows when a plan scans that id.
 */
public interface Catalog {
  String DATABASE_NAME = "termflow";

  /** The schema of all tables and views. */
  String USER_SCHEMA = "public";

  /** Returns the tables and views. */
  default List<Relation> listRelations() {
    return List.of();
  }

  /**
   * Returns a table, view or virtual relation, or null. {@code schema} is null if it was not given.
   */
  @Nullable Relation findRelation(@Nullable String schema, String name);

  /**
   * Returns a virtual relation for one call of a function in FROM, such as termflow.get_epoch, or
   * null if there is no such function. Each argument is a literal or a parameter.
   */
  default @Nullable Relation findTableFunction(QualifiedName name, List<Expression> arguments) {
    return null;
  }

  /**
   * Returns the expression for a call of a session or catalog function, or null if there is no such
   * function. It is asked before the built-in functions. A keyword such as CURRENT_USER is a call
   * without arguments, a cast to regclass, regtype, regnamespace, regproc or regrole is a call of
   * that name, and a string literal argument has the type UNKNOWN.
   */
  default @Nullable Expression findFunction(String name, List<Expression> arguments) {
    return null;
  }
}
