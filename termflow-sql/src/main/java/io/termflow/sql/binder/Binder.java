package io.termflow.sql.binder;

import io.termflow.core.TermflowException;
import io.termflow.core.type.DataType;
import io.termflow.sql.ast.StatementNode;
import java.time.ZoneId;
import java.util.List;

/** Resolves the names and types of statements by PostgreSQL's rules. */
public final class Binder {
  private Binder() {}

  /**
   * Binds one statement. The result is valid until the catalog or the time zone changes.
   *
   * @param parameterTypes the declared types; UNKNOWN or a missing entry is inferred
   * @param zone the session's time zone, in which timestamptz literals are read
   */
  public static Binding bindStatement(
      StatementNode statement, List<DataType> parameterTypes, Catalog catalog, ZoneId zone) {
    throw TermflowException.createUnsupported("binding");
  }
}
