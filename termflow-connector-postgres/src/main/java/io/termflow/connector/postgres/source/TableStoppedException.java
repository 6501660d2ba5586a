package io.termflow.connector.postgres.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A table cannot equal its external table without a new snapshot. */
final class TableStoppedException extends TermflowException {
  private static final long serialVersionUID = 1;

  /** The classes of the cluster's SQLSTATEs that result from a table's definition or values. */
  private static final List<String> PERMANENT_CLASSES = List.of("0A", "22", "23", "42", "54");

  TableStoppedException(String cause) {
    super(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cause);
  }

  /**
   * Returns the message of {@code failure} if a retry of its table would fail too; otherwise null.
   */
  static @Nullable String findStopCause(Exception failure) {
    if (failure instanceof SQLException refusal) {
      return SourceDatabase.isTransient(refusal)
          ? null
          : SourceDatabase.convertFailure(refusal).getMessage();
    }
    return failure instanceof TableStoppedException
            || isPermanent(TermflowException.from(failure).getSqlState().getCode())
        ? failure.getMessage()
        : null;
  }

  private static boolean isPermanent(String sqlState) {
    return PERMANENT_CLASSES.stream().anyMatch(sqlState::startsWith);
  }
}
