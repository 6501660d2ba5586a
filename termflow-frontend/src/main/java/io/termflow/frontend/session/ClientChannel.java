package io.termflow.frontend.session;

import io.termflow.core.SqlState;
import io.termflow.core.codec.ByteWriter;
import io.termflow.formats.CopyInput;
import java.util.function.Consumer;

/** What a statement exchanges with its client before it has a result. */
public interface ClientChannel {
  void sendNotice(String message);

  void sendWarning(SqlState sqlState, String message);

  CopyInput beginCopyIn(boolean isBinary, int columnCount);

  void beginCopyOut(boolean isBinary, int columnCount);

  /** Sends what {@code encoder} appends as one message, unless that is nothing. */
  void sendCopyData(Consumer<ByteWriter> encoder);

  /** Sends the whole CopyData messages in the first {@code length} bytes of {@code messages}. */
  void sendCopyMessages(byte[] messages, int length);

  void finishCopyOut();

  /** Returns how often bytes were received from the client. */
  long getReceiveCount();

  /** Returns whether the next message has arrived, and is a Parse or Bind. */
  boolean hasPipelinedStatement();

  /** Sends all buffered messages now. */
  void flush();
}
