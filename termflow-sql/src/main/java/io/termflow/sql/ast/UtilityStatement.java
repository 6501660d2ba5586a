package io.termflow.sql.ast;

import org.jspecify.annotations.Nullable;

/** A statement without expressions, which needs no binding. Variable names are lower case. */
public sealed interface UtilityStatement extends StatementNode {
  /**
   * {@code value} is null for DEFAULT; a list is joined with ", ". SET TIME ZONE sets "timezone".
   */
  record SetVariable(String name, @Nullable String value, boolean isLocal)
      implements UtilityStatement {}

  /** {@code name} is "all" for RESET ALL. */
  record ResetVariable(String name) implements UtilityStatement {}

  /** {@code name} is "all" for SHOW ALL. */
  record ShowVariable(String name) implements UtilityStatement {}

  /** A component is null if it is absent. {@code isolationLevel} is such as "read committed". */
  record TransactionModes(@Nullable String isolationLevel, @Nullable Boolean isReadOnly) {}

  /** SET TRANSACTION or, if {@code isSession}, SET SESSION CHARACTERISTICS AS TRANSACTION. */
  record SetTransaction(TransactionModes modes, boolean isSession) implements UtilityStatement {}

  /** {@code commandTag} is "BEGIN" or "START TRANSACTION". */
  record Begin(TransactionModes modes, String commandTag) implements UtilityStatement {}

  record Commit() implements UtilityStatement {}

  record Rollback() implements UtilityStatement {}

  /** {@code name} is null for ALL. */
  record Deallocate(@Nullable String name) implements UtilityStatement {}

  /** {@code target} is ALL, PLANS, SEQUENCES or TEMP. */
  record Discard(String target) implements UtilityStatement {}

  record CreateSavepoint(String name) implements UtilityStatement {}

  record ReleaseSavepoint(String name) implements UtilityStatement {}

  record RollbackToSavepoint(String name) implements UtilityStatement {}

  /**
   * FETCH or, with {@code isMove}, MOVE.
   *
   * @param count negative for a backward direction; {@link Long#MAX_VALUE} for ALL
   */
  record FetchCursor(String name, boolean isMove, FetchMode mode, long count)
      implements UtilityStatement {}

  /** FORWARD selects {@code count} rows. The others select one row, by its position. */
  enum FetchMode {
    FORWARD,
    RELATIVE,
    ABSOLUTE
  }

  /** {@code name} is null for ALL. */
  record CloseCursor(@Nullable String name) implements UtilityStatement {}

  /** UNLISTEN, since a session has no channels, or CREATE EXTENSION of one that is built in. */
  record NoOperation(String commandTag) implements UtilityStatement {}

  record Flush() implements UtilityStatement {}

  record ChangeAccess(AccessStatement change) implements UtilityStatement {}
}
