package io.termflow.log;

import io.termflow.core.TermflowException;
import io.termflow.log.limits.StatementMemory;
import io.termflow.logclient.EncodedBatches;
import io.termflow.protocol.message.LogMessage.EncodedBatch;
import io.termflow.protocol.runtime.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The pieces of large statements that the connections of one loop have sent so far. */
final class UploadBuffer {
  /** With a {@code refusal}, the rows can never fit and were discarded. */
  record Upload(
      List<EncodedBatch> rows, StatementMemory memory, @Nullable TermflowException refusal) {}

  private final Supplier<StatementMemory> memoryFactory;
  private final IdentityHashMap<Connection, Map<Long, Upload>> uploads = new IdentityHashMap<>();

  UploadBuffer(Supplier<StatementMemory> memoryFactory) {
    this.memoryFactory = memoryFactory;
  }

  /** A failure is retryable, and discards the whole upload. */
  void addPiece(Connection connection, long uploadId, EncodedBatch piece) {
    Upload upload = finishUpload(connection, uploadId, List.of(piece));
    uploads.computeIfAbsent(connection, _ -> new HashMap<>()).put(uploadId, upload);
  }

  /** Returns the rows so far, if any, and {@code lastRows}. The caller closes their memory. */
  Upload finishUpload(Connection connection, long uploadId, List<EncodedBatch> lastRows) {
    Map<Long, Upload> connectionUploads = uploads.get(connection);
    Upload upload = connectionUploads == null ? null : connectionUploads.remove(uploadId);
    if (upload == null) {
      upload = new Upload(new ArrayList<>(), memoryFactory.get(), null);
    } else if (upload.refusal() != null) {
      return upload;
    }
    try {
      upload.memory().reserveRows(EncodedBatches.countBytes(lastRows));
    } catch (TermflowException refusal) {
      upload.memory().close();
      if (refusal.getSqlState().isRetryable()) {
        throw refusal;
      }
      // Another server may have applied the statement, which only its write id can show.
      return new Upload(List.of(), upload.memory(), refusal);
    }
    upload.rows().addAll(lastRows);
    return upload;
  }

  void discardUploads(Connection connection) {
    Map<Long, Upload> connectionUploads = uploads.remove(connection);
    if (connectionUploads != null) {
      connectionUploads.values().forEach(upload -> upload.memory().close());
    }
  }
}
