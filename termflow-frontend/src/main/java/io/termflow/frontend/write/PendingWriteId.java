package io.termflow.frontend.write;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.WriteId;
import io.termflow.sql.ast.StatementNode;
import org.jspecify.annotations.Nullable;

/**
 * The value of termflow.write_id. An id that outlives its write would discard a later, unrelated
 * write as a repeat, so a write also consumes it by failing before it runs, or by being skipped.
 */
public final class PendingWriteId {
  public static final String SETTING_NAME = "termflow.write_id";
  private static final int MAX_PRODUCER_LENGTH = 200;

  private @Nullable WriteId writeId;
  private boolean isLocal;
  private boolean isSetInBlock;
  private boolean isSetInBatch;
  private boolean hasReadStarted;
  private boolean hasWriteInMessage;
  private boolean hadIdInBlock;
  private boolean isClearedByRollback;

  /** Starts the handling of a protocol message. */
  public void beginMessage() {
    hasReadStarted = false;
    hasWriteInMessage = false;
  }

  /** Ends a simple query or a pipeline. */
  public void finishBatch() {
    isSetInBatch = false;
  }

  /** Keeps the id only if it was set before the failed batch, and no write can have failed. */
  public void handleError() {
    if (isSetInBatch || hasWriteInMessage || !hasReadStarted) {
      discardId();
    }
  }

  public void discardId() {
    writeId = null;
  }

  /** Records a statement of the current protocol message. */
  public void recordStatement(@Nullable StatementNode node) {
    if ((node != null && node.isWrite()) || node instanceof StatementNode.Unsupported) {
      hasWriteInMessage = true;
    } else {
      hasReadStarted = true;
    }
  }

  public @Nullable WriteId peekId() {
    return writeId;
  }

  /** Precedes another run of the statement that has consumed {@code id}. */
  public void restoreId(@Nullable WriteId id) {
    writeId = id;
  }

  public @Nullable WriteId takeId() {
    WriteId taken = writeId;
    discardId();
    return taken;
  }

  public void setValue(@Nullable String value, boolean isSetLocal, boolean isInBlock) {
    discardId();
    writeId = value == null || value.isEmpty() ? null : parseWriteId(value);
    isLocal = isSetLocal;
    isSetInBlock = isInBlock;
    isSetInBatch = true;
    hadIdInBlock = isInBlock && writeId != null;
    isClearedByRollback = false;
  }

  public String formatValue() {
    return writeId == null ? "" : writeId.formatValue();
  }

  public void handleSavepoint() {
    hadIdInBlock |= writeId != null;
  }

  public void handleRollbackToSavepoint() {
    if (isSetInBlock) {
      discardId();
    }
    isClearedByRollback = hadIdInBlock && writeId == null;
  }

  /** Precedes a block's first write. Without its id, a retry would apply the block twice. */
  public void checkIdIsNotCleared() {
    if (isClearedByRollback) {
      throw new TermflowException(
          SqlState.ACTIVE_SQL_TRANSACTION,
          "ROLLBACK TO SAVEPOINT cleared the "
              + SETTING_NAME
              + " of this transaction block; set it again, or set it to '' to write without one");
    }
  }

  /** A block that does not commit consumes the id, also if it ends before its first write. */
  public void finishTransaction(boolean isCommitted) {
    hadIdInBlock = false;
    isClearedByRollback = false;
    if (isLocal || !isCommitted) {
      discardId();
    }
    isSetInBlock = false;
  }

  private static WriteId parseWriteId(String value) {
    int separator = value.lastIndexOf(':');
    if (separator >= 1
        && separator <= MAX_PRODUCER_LENGTH
        && value.substring(separator + 1).matches("\\d{1,19}")) {
      long sequence = Long.parseUnsignedLong(value.substring(separator + 1));
      if (sequence >= 0) {
        return new WriteId(value.substring(0, separator), sequence);
      }
    }
    throw new TermflowException(
        SqlState.INVALID_PARAMETER_VALUE,
        "invalid value for parameter \""
            + SETTING_NAME
            + "\": \""
            + value
            + "\"; expected PRODUCER:SEQUENCE with a producer of at most "
            + MAX_PRODUCER_LENGTH
            + " characters and a non-negative bigint");
  }
}
