package io.termflow.formats;

import io.termflow.core.TermflowException;
import io.termflow.core.batch.Batch;
import io.termflow.core.batch.VectorBuilder;
import io.termflow.core.codec.ByteWriter;
import io.termflow.dataflow.value.ValueFormat;
import io.termflow.sql.binder.CopyOptions;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Splits the text and csv formats. A line without escapes or embedded line breaks is scanned eight
 * bytes at a time, and its fields stay in the receive buffer; any other is decoded byte by byte.
 */
final class DelimitedSplitter extends RowSplitter {
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long ONES = 0x0101010101010101L;

  private static final byte[] UTF8_BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
  private static final byte[] END_MARKER = {'\\', '.'};
  private static final int END_OF_INPUT = -1;

  private final boolean isCsv;
  private final byte delimiter;
  private final byte quote;
  private final byte escape;

  /** Whether a field with just an opening and a closing quote is the bytes between them. */
  private final boolean canSplitQuoted;

  private final byte[] nullText;
  private final boolean[] forceNotNull;
  private final boolean[] forceNull;

  /** Null if a line without quotes could be the end marker. */
  private final @Nullable PlainLines plainLines;

  private final ByteWriter decoded = new ByteWriter(256);

  /** Line breaks inside the fields of the current row. */
  private int embeddedLineCount;

  /** The byte that ends the lines of this input: '\n' (also for CRLF), '\r', or 0 before line 1. */
  private int lineEnding;

  /** While the lines are not plain, attempts to parse many at once become rarer. */
  private long nextAttemptLineNumber;

  private int skippedLineCount;

  /** The index of the next byte to decode, relative to the start of the row. */
  private int cursor;

  DelimitedSplitter(CopyInput input, CopyOptions options, int columnCount) {
    super(input, columnCount);
    isCsv = options.format() == CopyOptions.Format.CSV;
    delimiter = options.delimiter();
    quote = options.quote();
    escape = options.escape();
    canSplitQuoted = isCsv && escape == quote && options.forceNullColumns().isEmpty();
    nullText = options.nullText().getBytes(StandardCharsets.UTF_8);
    plainLines =
        isCsv && (columnCount == 1 || delimiter == '.' || delimiter == '\\')
            ? null
            : new PlainLines(columnCount, delimiter, isCsv ? quote : (byte) '\\', nullText);
    forceNotNull = new boolean[columnCount + 2];
    forceNull = new boolean[columnCount + 2];
    for (int column = 0; column < columnCount; column++) {
      forceNotNull[column] = options.forceNotNullColumns().contains(column);
      forceNull[column] = options.forceNullColumns().contains(column);
    }
  }

  @Override
  boolean readRow() {
    lineNumber += 1 + embeddedLineCount;
    embeddedLineCount = 0;
    if (lineNumber == 1) {
      buffer.skipPrefix(UTF8_BYTE_ORDER_MARK);
    }
    if (!buffer.ensureBytes(1)) {
      return false;
    }
    if (buffer.data[buffer.position] == '\\' && skipEndMarker()) {
      return false;
    }
    if (lineEnding != '\n' || !splitPlainLine()) {
      decodeLine();
    }
    return true;
  }

  @Override
  int parseRows(
      ValueFormat[] formats, boolean[] isNotNull, VectorBuilder[] builders, int maxRowCount) {
    if (plainLines == null || lineEnding != '\n' || lineNumber < nextAttemptLineNumber) {
      return 0;
    }
    int rowCount = plainLines.findLines(buffer.data, buffer.position, buffer.end, maxRowCount);
    if (rowCount == 0) {
      nextAttemptLineNumber = lineNumber + skippedLineCount;
      skippedLineCount = Math.min(2 * skippedLineCount + 1, Batch.TARGET_ROW_COUNT);
      return 0;
    }
    try {
      for (int column = 0; column < columnCount; column++) {
        plainLines.selectColumn(buffer.data, column, !forceNotNull[column]);
        int nullCount =
            formats[column].parseTexts(
                buffer.data,
                plainLines.fieldStarts,
                plainLines.fieldEnds,
                rowCount,
                builders[column]);
        if (nullCount > 0 && isNotNull[column]) {
          return INVALID_ROWS;
        }
      }
    } catch (TermflowException _) {
      return INVALID_ROWS;
    }
    skippedLineCount = 0;
    buffer.position = plainLines.getEnd();
    lineNumber += rowCount;
    return rowCount;
  }

  /** Discards the buffered data. The next row is the first, and ends with a line feed. */
  void discardInput() {
    buffer.position = 0;
    buffer.end = 0;
    lineNumber = 0;
    embeddedLineCount = 0;
    lineEnding = '\n';
  }

  /** Returns false, with nothing consumed, if the line is incomplete or needs decoding. */
  private boolean splitPlainLine() {
    byte[] data = buffer.data;
    int end = buffer.end;
    long delimiters = delimiter * ONES;
    long specials = (isCsv ? quote : '\\') * ONES;
    int fieldStart = buffer.position;
    int quoteCount = 0;
    fieldCount = 0;
    for (int wordStart = fieldStart; wordStart < end; wordStart += Long.BYTES) {
      long word = (long) LONGS.get(data, wordStart);
      long matches =
          PlainLines.findZeroBytes(word ^ delimiters)
              | PlainLines.findZeroBytes(word ^ specials)
              | PlainLines.findZeroBytes(word ^ ('\n' * ONES))
              | PlainLines.findZeroBytes(word ^ ('\r' * ONES));
      for (; matches != 0; matches &= matches - 1) {
        int index = wordStart + (Long.numberOfTrailingZeros(matches) >>> 3);
        if (index >= end) {
          return false;
        }
        byte match = data[index];
        if (match == quote && canSplitQuoted) {
          quoteCount++;
          continue;
        }
        if (quoteCount == 0) {
          addField(
              isNullText(data, fieldStart, index) && !forceNotNull[fieldCount]
                  ? NULL_FIELD
                  : fieldStart,
              index);
        } else if (quoteCount == 1 && match == delimiter) {
          continue;
        } else if (quoteCount == 2 && data[fieldStart] == quote && data[index - 1] == quote) {
          addField(fieldStart + 1, index - 1);
          quoteCount = 0;
        } else {
          return false;
        }
        fieldStart = index + 1;
        if (match != delimiter) {
          boolean isCrLf = match == '\r' && fieldStart < end && data[fieldStart] == '\n';
          if (match != '\n' && !isCrLf) {
            return false;
          }
          fieldData = data;
          buffer.position = isCrLf ? fieldStart + 1 : fieldStart;
          return true;
        }
      }
    }
    return false;
  }

  private boolean isNullText(byte[] data, int start, int end) {
    return end - start == nullText.length
        && Arrays.equals(data, start, end, nullText, 0, nullText.length);
  }

  private void decodeLine() {
    decoded.truncate(0);
    fieldCount = 0;
    cursor = 0;
    int terminator;
    do {
      int rawStart = cursor;
      int start = decoded.getLength();
      terminator = isCsv ? decodeCsvField() : decodeTextField();
      boolean isNull =
          isNullText(buffer.data, buffer.position + rawStart, buffer.position + cursor)
              ? !forceNotNull[fieldCount]
              : forceNull[fieldCount]
                  && isNullText(decoded.getBuffer(), start, decoded.getLength());
      addField(isNull ? NULL_FIELD : start, decoded.getLength());
      cursor += terminator == END_OF_INPUT ? 0 : 1;
    } while (terminator == delimiter);
    if (terminator == '\r' && peekByte() == '\n') {
      terminator = '\n';
      cursor++;
    }
    if (terminator != END_OF_INPUT) {
      if (lineEnding != 0 && terminator != lineEnding) {
        throw createFormatError(
            (isCsv ? "unquoted " : "literal ")
                + (terminator == '\r' ? "carriage return" : "newline")
                + " found in data");
      }
      lineEnding = terminator;
    }
    fieldData = decoded.getBuffer();
    buffer.position += cursor;
  }

  /** Decodes up to the byte that ends the field, and returns that byte without consuming it. */
  private int decodeCsvField() {
    int next = peekByte();
    for (; !isFieldEnd(next); next = peekByte()) {
      cursor++;
      if (next == quote) {
        decodeQuotedSection();
      } else {
        decoded.writeByte(next);
      }
    }
    return next;
  }

  private void decodeQuotedSection() {
    while (true) {
      int next = peekByte();
      if (next == END_OF_INPUT) {
        throw createFormatError("unterminated CSV quoted field");
      }
      cursor++;
      if (next == escape && (peekByte() == escape || peekByte() == quote)) {
        next = peekByte();
        cursor++;
      } else if (next == quote) {
        return;
      }
      embeddedLineCount += next == '\n' ? 1 : 0;
      decoded.writeByte(next);
    }
  }

  private int decodeTextField() {
    int next = peekByte();
    for (; !isFieldEnd(next); next = peekByte()) {
      cursor++;
      decoded.writeByte(next == '\\' ? decodeEscape() : next);
    }
    return next;
  }

  private int decodeEscape() {
    int next = peekByte();
    if (next == END_OF_INPUT) {
      throw createFormatError("unterminated escape sequence at the end of the data");
    }
    if (next >= '0' && next <= '7') {
      return decodeDigits(8, 3);
    }
    cursor++;
    embeddedLineCount += next == '\n' ? 1 : 0;
    return switch (next) {
      case 'b' -> '\b';
      case 'f' -> '\f';
      case 'n' -> '\n';
      case 'r' -> '\r';
      case 't' -> '\t';
      case 'v' -> 0x0B;
      case 'x' -> Character.digit(peekByte(), 16) < 0 ? 'x' : decodeDigits(16, 2);
      case '.' -> throw createFormatError("end-of-copy marker is not alone on its line");
      default -> next;
    };
  }

  private int decodeDigits(int radix, int maxDigitCount) {
    int value = 0;
    for (int count = 0; count < maxDigitCount && Character.digit(peekByte(), radix) >= 0; count++) {
      value = value * radix + Character.digit(peekByte(), radix);
      cursor++;
    }
    return value;
  }

  private boolean isFieldEnd(int next) {
    return next == delimiter || next == '\n' || next == '\r' || next == END_OF_INPUT;
  }

  private int peekByte() {
    return buffer.ensureBytes(cursor + 1L)
        ? buffer.data[buffer.position + cursor] & 0xFF
        : END_OF_INPUT;
  }

  /**
   * Consumes the line {@code \.}, which psql sends. Rows after it are refused, not dropped. In CSV,
   * as in PostgreSQL, those characters are data unless a line ending follows.
   */
  private boolean skipEndMarker() {
    cursor = END_MARKER.length;
    int next = peekByte();
    if (next == delimiter
        || !isFieldEnd(next)
        || (isCsv && next == END_OF_INPUT)
        || !buffer.skipPrefix(END_MARKER)) {
      return false;
    }
    while (buffer.ensureBytes(1)) {
      byte trailing = buffer.data[buffer.position++];
      if (trailing != '\n' && trailing != '\r') {
        throw createFormatError("received data after the end-of-copy marker");
      }
    }
    return true;
  }
}
