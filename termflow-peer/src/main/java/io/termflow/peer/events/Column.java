package io.termflow.peer.events;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;

/** A column of an event file. {@code offset} is its position in a row, in bytes. */
public record Column(String name, Kind kind, String flinkType, int scale, int offset)
    implements Serializable {
  private static final Pattern DEFINITION =
      Pattern.compile(
          "[(,]\\s*(\\w+) (smallint|integer|bigint|double precision|text|timestamptz|numeric\\(\\d+,(\\d+)\\))( NOT NULL| PRIMARY KEY)?");

  /** The encoding of a value. NULL is the minimum integer of the same width. */
  public enum Kind {
    INTEGER(4),
    DICTIONARY_CODE(4),
    SCALED_LONG(8),
    DOUBLE(8),
    EPOCH_MILLIS(8);

    final int byteCount;

    Kind(int byteCount) {
      this.byteCount = byteCount;
    }
  }

  /** Returns the columns of a CREATE TABLE statement. */
  public static List<Column> parseAll(String definition) {
    List<Column> columns = new ArrayList<>();
    for (var match : DEFINITION.matcher(definition).results().toList()) {
      String type = match.group(2);
      Kind kind =
          switch (type) {
            case "smallint", "integer" -> Kind.INTEGER;
            case "text" -> Kind.DICTIONARY_CODE;
            case "double precision" -> Kind.DOUBLE;
            case "timestamptz" -> Kind.EPOCH_MILLIS;
            default -> Kind.SCALED_LONG;
          };
      String flinkType =
          type.replace("text", "STRING").replace("timestamptz", "TIMESTAMP(3)")
              + (match.group(4) == null ? "" : " NOT NULL");
      columns.add(
          new Column(
              match.group(1),
              kind,
              flinkType,
              match.group(3) == null ? 0 : Integer.parseInt(match.group(3)),
              getRowBytes(columns)));
    }
    return columns;
  }

  static int getRowBytes(List<Column> columns) {
    return columns.stream().mapToInt(column -> column.kind.byteCount).sum();
  }

  /** Returns the index of the column called {@code name}, or -1. */
  public static int findIndex(List<Column> columns, String name) {
    return columns.stream().map(Column::name).toList().indexOf(name);
  }
}
