package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.dataflow.plan.Expression;
import io.termflow.protocol.model.Acl;
import io.termflow.protocol.model.Relation;
import io.termflow.protocol.model.Schema;
import io.termflow.sql.ast.QualifiedName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The names that a session can use. A virtual relation, such as termflow.views, is a {@link
 * Relation.Table} with a negative id; the frontend supplies its rows when a plan scans that id.
 */
public interface Catalog {
  String DATABASE_NAME = "termflow";

  /** The path of the views that were created without one. */
  List<String> INITIAL_SEARCH_PATH = List.of(Schema.PUBLIC, "pg_catalog");

  /** Returns the tables and views. */
  default List<Relation> listRelations() {
    return List.of();
  }

  /**
   * Returns a table, view or virtual relation, or null. {@code schema} is null if it was not given.
   */
  @Nullable Relation findRelation(@Nullable String schema, String name);

  /** Like {@link #findRelation}, but needs no privilege on {@code schema}. */
  default @Nullable Relation findStoredRelation(String schema, String name) {
    return findRelation(schema, name);
  }

  default boolean hasSchema(String schema) {
    return schema.equals(Schema.PUBLIC) || Schema.SYSTEM_NAMES.contains(schema);
  }

  /** Returns the schemas in which unqualified names are looked up, in that order. */
  default List<String> getSearchPath() {
    return INITIAL_SEARCH_PATH;
  }

  /** Returns the owner and grants of a relation that the session creates in {@code schema}. */
  default Acl createAcl(String schema) {
    return Acl.INITIAL;
  }

  /**
   * Returns whether the query that names {@code view} may not see all rows of that view's inputs.
   * {@code reader} is that of the stored view with this query, or null for the session's own. With
   * {@code isMaterialized}, the plan outlives later revocations.
   */
  default boolean needsBarrier(
      @Nullable Acl reader, Relation.PlainView view, boolean isMaterialized) {
    return false;
  }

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

  /** Returns the name of the relation with the OID {@code oid}, as the output of a regclass. */
  default Expression formatRelation(Expression oid) {
    throw TermflowException.createUnsupported("the output of a regclass");
  }

  /** Returns how many leading columns a system table had in release 9ed61b1f, or in 1c89524. */
  default int countEarlierColumns(Relation table, boolean isFirstRelease) {
    return table.columns().size();
  }

  /** Returns whether a statement is bound again with the values of the function's parameters. */
  default boolean inlinesArguments(String functionName) {
    return false;
  }
}
