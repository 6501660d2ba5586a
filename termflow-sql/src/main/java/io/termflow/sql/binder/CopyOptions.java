package io.termflow.sql.binder;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The validated options of a COPY, with PostgreSQL's defaults for the format. The column sets hold
 * positions in the statement's column list.
 *
 * @param encoding the name as written, or null for the client encoding
 */
public record CopyOptions(
    Format format,
    byte delimiter,
    String nullText,
    Header header,
    byte quote,
    byte escape,
    @Nullable String encoding,
    List<Integer> forceQuoteColumns,
    List<Integer> forceNotNullColumns,
    List<Integer> forceNullColumns) {
  public enum Format {
    TEXT,
    CSV,
    BINARY
  }

  /** MATCH, for COPY FROM only, requires the header to have the names of the columns. */
  public enum Header {
    ABSENT,
    PRESENT,
    MATCH
  }
}
