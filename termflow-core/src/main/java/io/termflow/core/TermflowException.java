package io.termflow.core;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Every expected failure: a SQLSTATE and a message that names the object and the value. */
public class TermflowException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final SqlState sqlState;

  public TermflowException(SqlState sqlState, String message) {
    this(sqlState, message, null);
  }

  public TermflowException(SqlState sqlState, String message, @Nullable Throwable cause) {
    super(message, cause, false, sqlState == SqlState.INTERNAL_ERROR);
    this.sqlState = sqlState;
  }

  /** Creates the error for SQL that the engine refuses; {@code construct} names that SQL. */
  public static TermflowException createUnsupported(String construct) {
    return new TermflowException(SqlState.FEATURE_NOT_SUPPORTED, construct + " is not supported");
  }

  /** Unwraps the failure of a future, and maps an unexpected one to an internal error. */
  public static TermflowException from(Throwable failure) {
    Throwable cause = failure;
    while ((cause instanceof CompletionException || cause instanceof ExecutionException)
        && cause.getCause() != null) {
      cause = cause.getCause();
    }
    return switch (cause) {
      case TermflowException expected -> expected;
      case UncheckedIOException unchecked -> from(requireNonNull(unchecked.getCause()));
      case IOException io -> {
        // The JDK reports errno only as text, which bin/termflow keeps in English.
        String message = String.valueOf(io.getMessage());
        boolean isDiskFull =
            message.contains("No space left") || message.contains("Disk quota exceeded");
        yield new TermflowException(
            isDiskFull ? SqlState.DISK_FULL : SqlState.IO_ERROR, io.toString(), io);
      }
      case OutOfMemoryError error ->
          new TermflowException(
              SqlState.OUT_OF_MEMORY, "out of memory: " + error.getMessage(), error);
      default -> new TermflowException(SqlState.INTERNAL_ERROR, cause.toString(), cause);
    };
  }

  public SqlState getSqlState() {
    return sqlState;
  }

  @Override
  public String getMessage() {
    return requireNonNull(super.getMessage());
  }
}
