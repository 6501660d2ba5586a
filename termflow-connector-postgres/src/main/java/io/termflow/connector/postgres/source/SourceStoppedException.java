package io.termflow.connector.postgres.source;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;

/** The slot does not continue the changes that the tables have. */
final class SourceStoppedException extends TermflowException {
  private static final long serialVersionUID = 1;

  SourceStoppedException(String cause) {
    super(SqlState.OBJECT_NOT_IN_PREREQUISITE_STATE, cause);
  }
}
