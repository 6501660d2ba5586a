package io.termflow.log;

import io.termflow.core.TermflowException;
import io.termflow.log.limits.StatementMemory;
import io.termflow.protocol.runtime.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The pieces of large statements that the connections of one loop have sent so far. */
final class UploadBuffer {
  record Upload(List<byte[]> pieces, StatementMemory memory) {}

  private final Supplier<StatementMemory> memoryFactory;
  private final IdentityHashMap<Connection, Map<Long, Upload>> uploads = new IdentityHashMap<>();

  UploadBuffer(Supplier<StatementMemory> memoryFactory) {
    this.memoryFactory = memoryFactory;
  }

  /** A refusal discards the whole upload. */
  void addPiece(Connection connection, long uploadId, byte[] piece) {
    Upload upload = finishUpload(connection, uploadId, piece);
    uploads.computeIfAbsent(connection, _ -> new HashMap<>()).put(uploadId, upload);
  }

  /** Returns the pieces so far, if any, and {@code lastPiece}. The caller closes their memory. */
  Upload finishUpload(Connection connection, long uploadId, byte[] lastPiece) {
    Map<Long, Upload> connectionUploads = uploads.get(connection);
    Upload upload = connectionUploads == null ? null : connectionUploads.remove(uploadId);
    if (upload == null) {
      upload = new Upload(new ArrayList<>(), memoryFactory.get());
    }
    try {
      upload.memory().reserveRows(lastPiece.length);
    } catch (TermflowException refusal) {
      upload.memory().close();
      throw refusal;
    }
    upload.pieces().add(lastPiece);
    return upload;
  }

  void discardUploads(Connection connection) {
    Map<Long, Upload> connectionUploads = uploads.remove(connection);
    if (connectionUploads != null) {
      connectionUploads.values().forEach(upload -> upload.memory().close());
    }
  }
}
