package io.termflow.log.table;

import io.termflow.protocol.message.LogMessage.EncodedBatch;
import java.util.List;

/** Produces rows for one log entry in pieces, so that their total size needs no memory. */
public interface PieceSource {
  boolean isComplete();

  /** Returns whether a piece must precede the table's next statement. */
  boolean isBehind();

  /** Returns the next piece, which blocks. */
  List<EncodedBatch> readPiece();
}
