package io.termflow.frontend.wire;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.UnsupportedException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.formats.RowEncoder;
import io.termflow.frontend.statement.ResultColumn;
import io.termflow.frontend.statement.ResultTypeChangedException;
import io.termflow.frontend.system.PostgresTypes;
import io.termflow.sql.parser.SyntaxException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Buffers and sends the messages of a PostgreSQL server. */
final class MessageWriter {
  private static final int FLUSH_BYTES = 64 << 10;
  private static final int INITIAL_BYTES = 4 << 10;
  private static final int MAX_IDLE_BYTES = 8 << 10;
  private static final int MAX_ERROR_LENGTH = 4096;

  private final OutputStream output;
  private ByteWriter buffer = new ByteWriter(INITIAL_BYTES);

  /** The end of the last finished message; an exception can leave a partial one after it. */
  private int finishedLength;

  /** The start of the messages that must not be sent yet, or -1. */
  private int withheldStart = -1;

  private Runnable overflowHandler = () -> {};
  private Runnable flushHandler = () -> {};

  private volatile boolean isWriting;
  private volatile long writeStartNanos;

  MessageWriter(OutputStream output) {
    this.output = output;
  }

  /** Returns for how long a write to the socket has been blocked. Callable from any thread. */
  long getBlockedMillis() {
    return isWriting ? (System.nanoTime() - writeStartNanos) / 1_000_000 : 0;
  }

  MessageWriter beginMessage(char type) {
    buffer.truncate(finishedLength);
    buffer.writeByte(type);
    buffer.reserveBytes(Integer.BYTES);
    return this;
  }

  MessageWriter writeByte(int value) {
    buffer.writeByte(value);
    return this;
  }

  MessageWriter writeShort(int value) {
    RowEncoder.writeShort(value, buffer);
    return this;
  }

  MessageWriter writeInt(int value) {
    buffer.writeInt(Integer.reverseBytes(value));
    return this;
  }

  MessageWriter writeString(String value) {
    byte[] bytes = value.replace('\0', ' ').getBytes(StandardCharsets.UTF_8);
    buffer.writeRaw(bytes, 0, bytes.length);
    return writeByte(0);
  }

  void finishMessage() {
    buffer.setInt(
        finishedLength + 1, Integer.reverseBytes(buffer.getLength() - finishedLength - 1));
    acceptMessages();
  }

  private void acceptMessages() {
    finishedLength = buffer.getLength();
    if (finishedLength < FLUSH_BYTES) {
      return;
    }
    if (withheldStart < 0) {
      flush();
    } else if (finishedLength - withheldStart >= FLUSH_BYTES) {
      overflowHandler.run();
    }
  }

  void sendEmptyMessage(char type) {
    beginMessage(type).finishMessage();
  }

  /** Sends the single byte that accepts or declines TLS or GSS encryption. */
  void sendEncryptionAnswer(boolean isAccepted) {
    buffer.writeByte(isAccepted ? 'S' : 'N');
    finishedLength = buffer.getLength();
    flush();
  }

  /** Sends an unchanged ParameterStatus ahead of all buffered and withheld messages. */
  void sendProbe() throws IOException {
    MessageWriter probe = new MessageWriter(output);
    probe.beginMessage('S').writeString("server_encoding").writeString("UTF8").finishMessage();
    try {
      writeOutput(probe.buffer.getBuffer(), 0, probe.finishedLength);
    } finally {
      isWriting = false;
    }
  }

  private void writeOutput(byte[] bytes, int offset, int length) throws IOException {
    writeStartNanos = System.nanoTime();
    isWriting = true;
    output.write(bytes, offset, length);
  }

  void sendNotice(String severity, String code, String message) {
    writeReport('N', severity, code, message).writeByte(0).finishMessage();
  }

  void sendError(String severity, TermflowException error, @Nullable String detail) {
    writeReport('E', severity, error.getSqlState().getCode(), error.getMessage());
    if (detail != null) {
      writeByte('D').writeString(detail);
    }
    if (error instanceof UnsupportedException unsupported && !unsupported.getHint().isEmpty()) {
      writeByte('H').writeString(unsupported.getHint());
    }
    if (error instanceof ResultTypeChangedException) {
      writeByte('R').writeString(ResultTypeChangedException.ROUTINE);
    }
    if (error instanceof SyntaxException syntax) {
      writeByte('P').writeString(String.valueOf(syntax.getPosition()));
    }
    writeByte(0).finishMessage();
    flush();
  }

  private MessageWriter writeReport(char type, String severity, String code, String message) {
    String text =
        message.length() <= MAX_ERROR_LENGTH
            ? message
            : message.substring(0, MAX_ERROR_LENGTH / 2)
                + "..."
                + message.substring(message.length() - MAX_ERROR_LENGTH / 2);
    beginMessage(type).writeByte('S').writeString(severity).writeByte('V').writeString(severity);
    return writeByte('C').writeString(code).writeByte('M').writeString(text);
  }

  /** Sends NoData if {@code columns} is null. */
  void sendRowDescription(@Nullable List<ResultColumn> columns, FormatCodes formats) {
    if (columns == null) {
      sendEmptyMessage('n');
      return;
    }
    formats.checkCount(columns.size(), "result columns");
    beginMessage('T').writeShort(columns.size());
    for (int index = 0; index < columns.size(); index++) {
      DataType type = columns.get(index).type();
      writeString(columns.get(index).name()).writeInt(0).writeShort(0);
      writeInt(PostgresTypes.getOid(type))
          .writeShort(PostgresTypes.getLength(type))
          .writeInt(type.getModifier());
      writeShort(formats.test(index) ? 1 : 0);
    }
    finishMessage();
  }

  void sendDataRow(Batch batch, int row, List<ValueFormat> valueFormats, FormatCodes formats) {
    buffer.truncate(finishedLength);
    writeDataRow(batch, row, valueFormats, formats, buffer);
    acceptMessages();
  }

  static void writeDataRow(
      Batch batch,
      int row,
      List<ValueFormat> valueFormats,
      FormatCodes formats,
      ByteWriter output) {
    output.writeByte('D');
    int lengthPosition = output.reserveBytes(Integer.BYTES);
    RowEncoder.writeFields(batch, row, valueFormats, formats, output);
    output.setInt(lengthPosition, Integer.reverseBytes(output.getLength() - lengthPosition));
  }

  /** Sends whole messages that are already encoded. */
  void sendMessages(byte[] messages) {
    buffer.truncate(finishedLength);
    buffer.writeRaw(messages, 0, messages.length);
    acceptMessages();
  }

  /** Like {@link #sendMessages}, for a stream that must not enlarge the buffer. */
  void sendStreamMessages(byte[] messages, int length) {
    if (withheldStart < 0 && finishedLength + length > MAX_IDLE_BYTES / 2) {
      flush();
      writeMessages(messages, length);
    } else {
      buffer.truncate(finishedLength);
      buffer.writeRaw(messages, 0, length);
      acceptMessages();
    }
  }

  /** Releases a large empty buffer, since the memory of an idle connection is a constant. */
  void shrinkBuffer() {
    if (finishedLength == 0 && buffer.getBuffer().length > MAX_IDLE_BYTES) {
      buffer = new ByteWriter(INITIAL_BYTES);
    }
  }

  void sendCopyData(Consumer<ByteWriter> encoder) {
    beginMessage('d');
    int start = buffer.getLength();
    encoder.accept(buffer);
    if (buffer.getLength() > start) {
      finishMessage();
    }
  }

  void sendCommandComplete(String tag) {
    beginMessage('C').writeString(tag).finishMessage();
  }

  /**
   * Keeps all further output for {@link #takeWithheldOutput}, which {@code onOverflow} must call.
   * {@code onFlush} must call {@link #releaseOutput}.
   */
  void withholdOutput(Runnable onOverflow, Runnable onFlush) {
    withheldStart = finishedLength;
    overflowHandler = onOverflow;
    flushHandler = onFlush;
  }

  byte[] takeWithheldOutput() {
    byte[] messages = Arrays.copyOfRange(buffer.getBuffer(), withheldStart, finishedLength);
    finishedLength = withheldStart;
    return messages;
  }

  void releaseOutput() {
    withheldStart = -1;
  }

  private void writeMessages(byte[] messages, int length) {
    try {
      for (int start = 0; start < length; start += 2 * FLUSH_BYTES) {
        writeOutput(messages, start, Math.min(2 * FLUSH_BYTES, length - start));
      }
    } catch (IOException failure) {
      throw new FatalException(
          SqlState.CONNECTION_FAILURE, "could not send data to client: " + failure.getMessage());
    } finally {
      isWriting = false;
    }
  }

  void flush() {
    if (withheldStart >= 0) {
      flushHandler.run();
    }
    if (finishedLength == 0) {
      return;
    }
    try {
      writeMessages(buffer.getBuffer(), finishedLength);
    } finally {
      finishedLength = 0;
      buffer.truncate(0);
    }
    if (buffer.getBuffer().length > 4 * FLUSH_BYTES) {
      buffer = new ByteWriter(INITIAL_BYTES);
    }
  }
}
