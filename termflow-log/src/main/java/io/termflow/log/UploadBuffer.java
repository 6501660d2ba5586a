package io.termflow.log;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.protocol.message.LogMessage.UploadPiece;
import io.termflow.protocol.runtime.Connection;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The pieces of large statements that the connections of one loop have sent so far. */
final class UploadBuffer {
  /** Bounds the uploads of all loops together. */
  record Budget(long capacityBytes, AtomicLong usedBytes) {}

  private final Budget budget;
  private final IdentityHashMap<Connection, Map<Long, List<byte[]>>> uploads =
      new IdentityHashMap<>();

  UploadBuffer(Budget budget) {
    this.budget = budget;
  }

  /** A refusal discards the whole upload. */
  void addPiece(Connection connection, UploadPiece piece) {
    List<byte[]> pieces =
        uploads
            .computeIfAbsent(connection, _ -> new HashMap<>())
            .computeIfAbsent(piece.uploadId(), _ -> new ArrayList<>());
    pieces.add(piece.bytes());
    if (budget.usedBytes().addAndGet(piece.bytes().length) > budget.capacityBytes()) {
      releaseBytes(countBytes(removePieces(connection, piece.uploadId())));
      throw new TermflowException(
          SqlState.CANNOT_CONNECT_NOW,
          "large statements in progress fill the log server's buffer of "
              + budget.capacityBytes()
              + " bytes");
    }
  }

  /** Returns null if nothing was uploaded. The caller releases the bytes of the pieces. */
  @Nullable List<byte[]> removePieces(Connection connection, long uploadId) {
    Map<Long, List<byte[]>> connectionUploads = uploads.get(connection);
    return connectionUploads == null ? null : connectionUploads.remove(uploadId);
  }

  void discardUploads(Connection connection) {
    Map<Long, List<byte[]>> connectionUploads = uploads.remove(connection);
    if (connectionUploads != null) {
      connectionUploads.values().forEach(pieces -> releaseBytes(countBytes(pieces)));
    }
  }

  void releaseBytes(long byteCount) {
    budget.usedBytes().addAndGet(-byteCount);
  }

  static long countBytes(@Nullable List<byte[]> pieces) {
    return pieces == null ? 0 : pieces.stream().mapToLong(piece -> piece.length).sum();
  }
}
