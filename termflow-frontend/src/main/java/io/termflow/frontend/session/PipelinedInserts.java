package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.protocol.message.LogMessage.InsertRows;
import io.termflow.protocol.model.Relation;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Merges the consecutive INSERTs of a pipeline into one durable write. Their responses are withheld
 * until it succeeds. If it fails, the client sees the first of them fail, and the protocol skips
 * the others, so each statement still behaves as if it committed by itself.
 */
final class PipelinedInserts implements AutoCloseable {
  private static final int MAX_STATEMENT_COUNT = Batch.TARGET_ROW_COUNT;
  private static final long MAX_BYTES = 1 << 20;

  /** Whether the running statement came through the extended protocol. */
  boolean isInPipeline;

  private final Session session;
  private final List<Batch> rows = new ArrayList<>();
  private Relation.@Nullable Table table;
  private int statementCount;
  private long byteCount;

  PipelinedInserts(Session session) {
    this.session = session;
  }

  /**
   * Returns false, after writing the earlier rows, if the caller must write {@code batches} itself.
   * A table with a primary key is excluded, because there one statement's rows can fail the write.
   */
  boolean tryAddRows(Relation.Table target, List<Batch> batches, long batchBytes) {
    if (table != null
        && (!table.equals(target)
            || statementCount == MAX_STATEMENT_COUNT
            || byteCount + batchBytes > MAX_BYTES)) {
      writeRows();
    }
    if (!isInPipeline || !target.primaryKey().isEmpty() || batchBytes > MAX_BYTES) {
      writeRows();
      return false;
    }
    if (table == null) {
      table = target;
      session.client.withholdOutput();
    }
    rows.addAll(batches);
    statementCount++;
    byteCount += batchBytes;
    return true;
  }

  void writeRows() {
    if (table == null) {
      return;
    }
    try {
      session
          .getSettings()
          .setLastWrite(
              session
                  .services
                  .cluster()
                  .write(
                      table,
                      new InsertRows(List.copyOf(rows), null, session.getZone().getId()),
                      null));
      session.client.releaseOutput();
    } catch (TermflowException failure) {
      // An error would tell the client that the later statements were skipped.
      throw statementCount > 1 && failure.getSqlState() == SqlState.STATEMENT_COMPLETION_UNKNOWN
          ? session.client.createFatalError(failure)
          : failure;
    } finally {
      close();
    }
  }

  /** Discards the rows that were not written, with their responses. */
  @Override
  public void close() {
    session.client.discardWithheldOutput();
    table = null;
    rows.clear();
    statementCount = 0;
    byteCount = 0;
  }
}
