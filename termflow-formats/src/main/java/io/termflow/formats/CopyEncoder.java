package io.termflow.formats;

import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.sql.binder.CopyOptions;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetEncoder;
import java.nio.charset.StandardCharsets;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;

/** Encodes rows for COPY TO STDOUT. Each call appends the content of one CopyData message. */
public final class CopyEncoder {
  private static final String CONTROL_CHARACTERS = "\b\f\n\r\t\013";
  private static final String CONTROL_ESCAPES = "bfnrtv";

  private final List<String> columnNames;
  private final CopyOptions options;
  private final List<ValueFormat> valueFormats;

  /** One encoder for all lines, so that a byte-order mark is written once. */
  private final CharsetEncoder encoder;

  private final byte[] nullText;
  private final boolean[] forceQuote;
  private final ByteWriter field = new ByteWriter(64);
  private boolean isBinaryHeaderPending;

  public CopyEncoder(
      List<String> columnNames, List<DataType> types, CopyOptions options, ZoneId zone) {
    this.columnNames = columnNames;
    this.options = options;
    encoder = Encodings.findEncoding(options.encoding()).newEncoder();
    valueFormats = types.stream().map(type -> ValueFormat.create(type, zone)).toList();
    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    forceQuote = new boolean[types.size()];
    for (int column = 0; column < forceQuote.length; column++) {
      forceQuote[column] = options.forceQuoteColumns().contains(column);
    }
  }

  /** Appends nothing if the format has no header. */
  public void writeHeader(ByteWriter output) {
    if (options.format() == CopyOptions.Format.BINARY) {
      isBinaryHeaderPending = true;
    } else if (options.header() != CopyOptions.Header.ABSENT) {
      int start = output.getLength();
      for (int column = 0; column < columnNames.size(); column++) {
        if (column > 0) {
          output.writeByte(options.delimiter());
        }
        byte[] name = columnNames.get(column).getBytes(StandardCharsets.UTF_8);
        writeField(name, name.length, false, output);
      }
      finishLine(start, output);
    }
  }

  public void writeRow(Batch batch, int row, ByteWriter output) {
    if (options.format() == CopyOptions.Format.BINARY) {
      writePendingHeader(output);
      RowEncoder.writeFields(batch, row, valueFormats, _ -> true, output);
      return;
    }
    int start = output.getLength();
    for (int column = 0; column < forceQuote.length; column++) {
      if (column > 0) {
        output.writeByte(options.delimiter());
      }
      if (batch.getColumn(column).isNull(row)) {
        output.writeRaw(nullText, 0, nullText.length);
      } else {
        field.truncate(0);
        valueFormats.get(column).formatText(batch.getColumn(column), row, field);
        writeField(field.getBuffer(), field.getLength(), forceQuote[column], output);
      }
    }
    finishLine(start, output);
  }

  /** Appends nothing if the format has no trailer. */
  public void writeTrailer(ByteWriter output) {
    if (options.format() == CopyOptions.Format.BINARY) {
      writePendingHeader(output);
      RowEncoder.writeShort(-1, output);
    }
  }

  /** ADBC relies on PostgreSQL sending the binary header in one message with what follows it. */
  private void writePendingHeader(ByteWriter output) {
    if (isBinaryHeaderPending) {
      isBinaryHeaderPending = false;
      output.writeRaw(BinarySplitter.SIGNATURE, 0, BinarySplitter.SIGNATURE.length);
      output.writeLong(0);
    }
  }

  private void writeField(byte[] text, int length, boolean isQuoteForced, ByteWriter output) {
    if (options.format() == CopyOptions.Format.TEXT) {
      for (int index = 0; index < length; index++) {
        byte next = text[index];
        int control = next < ' ' ? CONTROL_CHARACTERS.indexOf(next) : -1;
        if (control >= 0 || next == '\\' || next == options.delimiter()) {
          output.writeByte('\\');
        }
        output.writeByte(control >= 0 ? CONTROL_ESCAPES.charAt(control) : next);
      }
    } else if (isQuoteForced || requiresQuotes(text, length)) {
      output.writeByte(options.quote());
      for (int index = 0; index < length; index++) {
        if (text[index] == options.quote() || text[index] == options.escape()) {
          output.writeByte(options.escape());
        }
        output.writeByte(text[index]);
      }
      output.writeByte(options.quote());
    } else {
      output.writeRaw(text, 0, length);
    }
  }

  private boolean requiresQuotes(byte[] text, int length) {
    for (int index = 0; index < length; index++) {
      byte next = text[index];
      if (next == options.delimiter() || next == options.quote() || next == '\n' || next == '\r') {
        return true;
      }
    }
    boolean isEndMarker =
        forceQuote.length == 1 && length == 2 && text[0] == '\\' && text[1] == '.';
    return isEndMarker || Arrays.equals(text, 0, length, nullText, 0, nullText.length);
  }

  private void finishLine(int start, ByteWriter output) {
    output.writeByte('\n');
    if (encoder.charset().equals(StandardCharsets.UTF_8)) {
      return;
    }
    String line =
        new String(output.getBuffer(), start, output.getLength() - start, StandardCharsets.UTF_8);
    ByteBuffer encoded =
        ByteBuffer.allocate((int) Math.ceil(encoder.maxBytesPerChar()) * (line.length() + 1));
    if (!encoder.encode(CharBuffer.wrap(line), encoded, false).isUnderflow()) {
      throw new TermflowException(
          SqlState.CHARACTER_NOT_IN_REPERTOIRE,
          "row has a character with no equivalent in encoding \""
              + encoder.charset().displayName()
              + "\"");
    }
    output.truncate(start);
    output.writeRaw(encoded.array(), 0, encoded.position());
  }
}
