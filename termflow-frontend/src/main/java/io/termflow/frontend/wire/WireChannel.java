package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.formats.CopyInput;
import io.termflow.frontend.session.ClientChannel;
import java.util.function.Consumer;

/** Notices and the COPY sub-protocols of one connection. */
final class WireChannel implements ClientChannel {
  private final MessageReader reader;
  private final MessageWriter writer;

  WireChannel(MessageReader reader, MessageWriter writer) {
    this.reader = reader;
    this.writer = writer;
  }

  @Override
  public void sendNotice(String message) {
    writer.sendNotice("NOTICE", "00000", message);
  }

  @Override
  public void sendWarning(SqlState sqlState, String message) {
    writer.sendNotice("WARNING", sqlState.getCode(), message);
  }

  @Override
  public CopyInput beginCopyIn(boolean isBinary, int columnCount) {
    sendCopyResponse('G', isBinary, columnCount);
    return new CopyDataInput();
  }

  @Override
  public void beginCopyOut(boolean isBinary, int columnCount) {
    sendCopyResponse('H', isBinary, columnCount);
  }

  @Override
  public void sendCopyData(Consumer<ByteWriter> encoder) {
    writer.sendCopyData(encoder);
  }

  @Override
  public void sendCopyMessages(byte[] messages, int length) {
    writer.sendStreamMessages(messages, length);
  }

  @Override
  public void finishCopyOut() {
    writer.sendEmptyMessage('c');
  }

  @Override
  public long getReceiveCount() {
    return reader.getReceiveCount();
  }

  @Override
  public boolean hasPipelinedStatement() {
    return reader.isParseOrBindBuffered();
  }

  @Override
  public void flush() {
    writer.flush();
  }

  private void sendCopyResponse(char type, boolean isBinary, int columnCount) {
    int format = isBinary ? 1 : 0;
    writer.beginMessage(type).writeByte(format).writeShort(columnCount);
    for (int column = 0; column < columnCount; column++) {
      writer.writeShort(format);
    }
    writer.finishMessage();
    writer.flush();
  }

  /** The concatenated bodies of the CopyData messages up to CopyDone. */
  private final class CopyDataInput implements CopyInput {
    private char messageType = 'd';

    @Override
    public int readBytes(byte[] target, int offset, int maxLength) {
      while (messageType != 'c') {
        int length = messageType == 'd' ? reader.readBodyBytes(target, offset, maxLength) : 0;
        if (length > 0) {
          return length;
        }
        messageType = reader.readMessageType();
        switch (messageType) {
          case 'd', 'c', 'H', 'S' -> {}
          case 'f' ->
              throw new TermflowException(
                  SqlState.QUERY_CANCELED,
                  "COPY from stdin failed: " + reader.readBody().readString());
          default ->
              throw new FatalException(
                  SqlState.PROTOCOL_VIOLATION,
                  "unexpected message type " + (int) messageType + " during COPY from stdin");
        }
      }
      return -1;
    }
  }
}
