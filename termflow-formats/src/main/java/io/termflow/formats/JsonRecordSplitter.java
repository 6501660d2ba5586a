package io.termflow.formats;

import static io.termflow.formats.ByteWords.ONES;
import static io.termflow.formats.PlainLines.findZeroBytes;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import io.termflow.core.SqlState;
import io.termflow.core.TermflowException;
import io.termflow.core.codec.ByteWriter;
import io.termflow.core.type.DataType;
import io.termflow.dataflow.value.Utf8;
import io.termflow.protocol.model.Relation;
import io.termflow.sql.parser.SqlLimits;
import java.io.IOException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Maps the members of a JSON object to the columns of the same name, or else of the name that it
 * has as an unquoted identifier. A flat, valid object without escapes is scanned in place; Jackson
 * handles, or refuses, everything else.
 */
final class JsonRecordSplitter extends RecordSplitter {
  private static final int NO_MATCH = -1;
  private static final JsonFactory JSON =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CHARSET_DETECTION)
          .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
          .build();
  private static final byte[] NULL = {'n', 'u', 'l', 'l'};
  private static final byte[] TRUE = {'t', 'r', 'u', 'e'};
  private static final byte[] FALSE = {'f', 'a', 'l', 's', 'e'};

  private final Map<String, Integer> columnsByName = new HashMap<>();
  private final byte[][] quotedNames;
  private final boolean[] isDocument;
  private final boolean canScan;
  private final boolean requiresMatch;
  private final ByteWriter decoded = new ByteWriter(256);

  /** With {@code hasQuotedDocuments}, a string for a json or jsonb column contains its document. */
  JsonRecordSplitter(List<Relation.ColumnDefinition> columns, boolean hasQuotedDocuments) {
    this(columns, hasQuotedDocuments, true);
  }

  /**
   * With {@code requiresMatch}, an object is malformed unless one of its members fills a column.
   */
  JsonRecordSplitter(
      List<Relation.ColumnDefinition> columns, boolean hasQuotedDocuments, boolean requiresMatch) {
    super(new int[columns.size()], new int[columns.size()]);
    this.requiresMatch = requiresMatch;
    quotedNames = new byte[columns.size()][];
    isDocument = new boolean[columns.size()];
    for (int column = 0; column < columns.size(); column++) {
      columnsByName.put(columns.get(column).name(), column);
      quotedNames[column] = Utf8.encode('"' + columns.get(column).name() + '"');
      isDocument[column] = !hasQuotedDocuments && isDocumentType(columns.get(column).type());
    }
    canScan =
        Arrays.stream(quotedNames)
            .allMatch(name -> skipString(name, 0, name.length) == name.length);
  }

  @Override
  void splitRecord(byte[] data, int start, int end) {
    if (!canScan || !scanObject(data, start, end)) {
      parseObject(data, start, end);
    }
  }

  /** Returns false if the record needs {@link #parseObject}. */
  boolean scanObject(byte[] data, int start, int end) {
    Arrays.fill(fieldStarts, RowSplitter.NULL_FIELD);
    fieldData = data;
    Arrays.fill(fieldEnds, NO_MATCH);
    int position = skipWhitespace(data, start, end);
    int nextColumn = 0;
    for (byte separator = '{'; position < end && data[position] == separator; separator = ',') {
      position = skipWhitespace(data, position + 1, end);
      int column = findColumn(data, position, end, nextColumn);
      int nameStart = position;
      position =
          column == NO_MATCH
              ? skipString(data, position, end)
              : position + quotedNames[column].length;
      if (column == NO_MATCH && position != NO_MATCH) {
        column = findFoldedColumn(data, nameStart, position);
        if (column != NO_MATCH && fieldEnds[column] != NO_MATCH) {
          return false;
        }
      }
      if (position == NO_MATCH
          || (position = skipWhitespace(data, position, end)) == end
          || data[position] != ':') {
        return false;
      }
      int valueStart = skipWhitespace(data, position + 1, end);
      int valueEnd = valueStart == end ? NO_MATCH : skipScalar(data, valueStart, end);
      if (valueEnd == NO_MATCH) {
        return false;
      }
      if (column != NO_MATCH) {
        int quoteLength = data[valueStart] == '"' && !isDocument[column] ? 1 : 0;
        fieldStarts[column] =
            data[valueStart] == 'n' ? RowSplitter.NULL_FIELD : valueStart + quoteLength;
        fieldEnds[column] = valueEnd - quoteLength;
        isNumber[column] = data[valueStart] >= '-' && data[valueStart] <= '9';
        nextColumn = column + 1;
      }
      position = skipWhitespace(data, valueEnd, end);
      if (position < end && data[position] == '}') {
        return nextColumn > 0 && skipWhitespace(data, position + 1, end) == end;
      }
    }
    return false;
  }

  /**
   * Members usually come in the order of the columns, so the search starts at {@code firstColumn}.
   */
  private int findColumn(byte[] data, int position, int end, int firstColumn) {
    for (int step = 0, column = firstColumn; step < quotedNames.length; step++, column++) {
      column = column == quotedNames.length ? 0 : column;
      if (skipBytes(data, position, end, quotedNames[column]) != NO_MATCH) {
        return column;
      }
    }
    return NO_MATCH;
  }

  /** Finds the column for a quoted member name that is no column's exact name. */
  private int findFoldedColumn(byte[] data, int start, int end) {
    for (int column = 0; column < quotedNames.length; column++) {
      byte[] name = quotedNames[column];
      if (name.length == end - start) {
        int index = 0;
        while (index < name.length && name[index] == foldCase(data[start + index])) {
          index++;
        }
        if (index == name.length) {
          return column;
        }
      }
    }
    boolean isFolded = end - start <= SqlLimits.MAX_IDENTIFIER_LENGTH;
    for (int index = start; isFolded && index < end; index++) {
      isFolded = data[index] >= 0;
    }
    return isFolded ? NO_MATCH : findColumn(columnsByName, Utf8.decode(data, start + 1, end - 1));
  }

  /**
   * Returns the column that {@code member} names as a quoted identifier, as an unquoted one or in
   * lower case, or -1.
   */
  static int findColumn(Map<String, Integer> columnsByName, String member) {
    Integer exact = columnsByName.get(member);
    if (exact != null) {
      return exact;
    }
    StringBuilder unquoted = new StringBuilder();
    member
        .chars()
        .forEach(unit -> unquoted.append((char) (unit < 0x80 ? foldCase((byte) unit) : unit)));
    return Stream.of(member, unquoted.toString(), member.toLowerCase(Locale.ROOT))
        .map(name -> columnsByName.get(SqlLimits.truncateIdentifier(name)))
        .filter(Objects::nonNull)
        .findFirst()
        .orElse(NO_MATCH);
  }

  private static int foldCase(byte character) {
    return character >= 'A' && character <= 'Z' ? character | 0x20 : character;
  }

  private static int skipScalar(byte[] data, int position, int end) {
    return switch (data[position]) {
      case '"' -> skipString(data, position, end);
      case 'n' -> skipBytes(data, position, end, NULL);
      case 't' -> skipBytes(data, position, end, TRUE);
      case 'f' -> skipBytes(data, position, end, FALSE);
      default -> skipNumber(data, position, end);
    };
  }

  private static int skipString(byte[] data, int start, int end) {
    if (start == end || data[start] != '"') {
      return NO_MATCH;
    }
    int position = start + 1;
    for (int skippedCount = Long.BYTES;
        skippedCount == Long.BYTES && position + Long.BYTES <= end;
        position += skippedCount) {
      long word = ByteWords.readWord(data, position);
      skippedCount =
          ByteWords.getFirstMatch(
              findZeroBytes(word ^ ('"' * ONES))
                  | findZeroBytes(word ^ ('\\' * ONES))
                  | ByteWords.findBytesBelow(word, ' '));
    }
    for (; position < end; position++) {
      int next = data[position] & 0xFF;
      if (next == '"') {
        return position + 1;
      }
      if (next == '\\' || next < ' ') {
        break;
      }
    }
    return NO_MATCH;
  }

  private static int skipNumber(byte[] data, int start, int end) {
    int position = data[start] == '-' ? start + 1 : start;
    position =
        position < end && data[position] == '0' ? position + 1 : skipDigits(data, position, end);
    if (position != NO_MATCH && position < end && data[position] == '.') {
      position = skipDigits(data, position + 1, end);
    }
    if (position != NO_MATCH && position + 1 < end && (data[position] | 0x20) == 'e') {
      position =
          skipDigits(
              data,
              position + (data[position + 1] == '+' || data[position + 1] == '-' ? 2 : 1),
              end);
    }
    return position;
  }

  private static int skipDigits(byte[] data, int start, int end) {
    int position = start;
    if (start + Long.BYTES <= end) {
      position += ByteWords.getFirstMatch(ByteWords.findNonDigits(ByteWords.readWord(data, start)));
    }
    while (position < end && data[position] >= '0' && data[position] <= '9') {
      position++;
    }
    return position == start ? NO_MATCH : position;
  }

  private static int skipBytes(byte[] data, int start, int end, byte[] expected) {
    int expectedEnd = start + expected.length;
    if (expectedEnd > end) {
      return NO_MATCH;
    }
    int lastWordStart = expected.length - Long.BYTES;
    if (lastWordStart < 0 || lastWordStart > Long.BYTES) {
      return Arrays.equals(data, start, expectedEnd, expected, 0, expected.length)
          ? expectedEnd
          : NO_MATCH;
    }
    // Two overlapping words cover most names, and cost less than a call.
    return ByteWords.readWord(data, start) == ByteWords.readWord(expected, 0)
            && ByteWords.readWord(data, start + lastWordStart)
                == ByteWords.readWord(expected, lastWordStart)
        ? expectedEnd
        : NO_MATCH;
  }

  private static int skipWhitespace(byte[] data, int start, int end) {
    // This test is small enough to be inlined at every call.
    return start < end && data[start] > ' ' ? start : findNonWhitespace(data, start, end);
  }

  private static int findNonWhitespace(byte[] data, int start, int end) {
    int position = start;
    while (position < end
        && (data[position] == ' '
            || data[position] == '\n'
            || data[position] == '\r'
            || data[position] == '\t')) {
      position++;
    }
    return position;
  }

  void parseObject(byte[] data, int start, int end) {
    Arrays.fill(fieldStarts, RowSplitter.NULL_FIELD);
    decoded.truncate(0);
    BitSet exactColumns = new BitSet();
    boolean hasMatch = false;
    Utf8.validate(data, start, end);
    try (JsonParser parser = JSON.createParser(data, start, end - start)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw createJsonError("expected an object");
      }
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        JsonToken token = parser.nextToken();
        Integer column = columnsByName.get(name);
        if (column != null) {
          exactColumns.set(column);
        } else {
          byte[] quotedName = Utf8.encode('"' + name + '"');
          column = findFoldedColumn(quotedName, 0, quotedName.length);
          if (column == NO_MATCH || exactColumns.get(column)) {
            parser.skipChildren();
            continue;
          }
        }
        hasMatch = true;
        isNumber[column] = token.isNumeric();
        fieldStarts[column] =
            token == JsonToken.VALUE_NULL ? RowSplitter.NULL_FIELD : decoded.getLength();
        if (token.isStructStart() || (token == JsonToken.VALUE_STRING && isDocument[column])) {
          int valueStart = (int) parser.currentTokenLocation().getByteOffset();
          parser.skipChildren().finishToken();
          decoded.writeRaw(
              data,
              start + valueStart,
              (int) parser.currentLocation().getByteOffset() - valueStart);
        } else {
          writeText(parser.getText());
        }
        fieldEnds[column] = decoded.getLength();
      }
      if (parser.nextToken() != null) {
        throw createJsonError("more data follows the object");
      }
    } catch (IOException failure) {
      throw createJsonError(
          failure instanceof JsonProcessingException syntax
              ? syntax.getOriginalMessage()
              : failure.toString());
    }
    if (!hasMatch && requiresMatch) {
      throw new TermflowException(
          SqlState.INVALID_TEXT_REPRESENTATION,
          "no member of the JSON object has the name of a column");
    }
    fieldData = decoded.getBuffer();
  }

  private void writeText(String text) {
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw createJsonError("a string has an unpaired surrogate");
    }
    byte[] bytes = Utf8.encode(text);
    decoded.writeRaw(bytes, 0, bytes.length);
  }

  private static TermflowException createJsonError(String problem) {
    return new TermflowException(SqlState.INVALID_TEXT_REPRESENTATION, "invalid JSON: " + problem);
  }

  static boolean isDocumentType(DataType type) {
    return type.equals(DataType.JSONB) || type.equals(DataType.JSON);
  }
}
