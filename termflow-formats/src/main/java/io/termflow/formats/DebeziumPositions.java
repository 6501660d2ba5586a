package io.termflow.formats;

import com.fasterxml.jackson.databind.JsonNode;
import io.termflow.protocol.model.SourceChange.SnapshotPart;
import io.termflow.protocol.model.SourcePosition;
import io.termflow.protocol.model.SourcePosition.Log;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the member "source" of the connectors for PostgreSQL, MySQL, MariaDB and Oracle. */
final class DebeziumPositions {
  private static final Pattern BINLOG_NUMBER = Pattern.compile("\\.(\\d{1,8})$");

  /** MySQL's is UUID:SEQUENCE or UUID:TAG:SEQUENCE, and MariaDB's is DOMAIN-SERVER-SEQUENCE. */
  private static final Pattern GTID = Pattern.compile("(.+)[:-](\\d{1,18})");

  /** PostgreSQL's sequence is the text of a JSON array: the previous commit's LSN, and the LSN. */
  private static final Pattern COMMIT_LSN = Pattern.compile("\\[\\s*\"?(\\d{1,18})");

  private DebeziumPositions() {}

  static SourcePosition parsePosition(JsonNode payload) {
    JsonNode source = payload.path("source");
    Log log = source.hasNonNull("lsn") ? Log.WAL : Log.REDO;
    long offset = source.path(log == Log.WAL ? "lsn" : "scn").asLong(-1);
    Matcher binlog = BINLOG_NUMBER.matcher(source.path("file").asText());
    if (binlog.find() && source.hasNonNull("pos")) {
      log = Log.BINLOG;
      offset =
          (Long.parseLong(binlog.group(1)) << SourcePosition.BINLOG_OFFSET_BITS)
              + source.path("pos").asLong();
    }
    long emissionNanos = parseNanos(payload);
    long timeMicros = parseNanos(source) / 1000;
    if (timeMicros == 0 && offset >= 0 && payload.path("op").asText().equals("r")) {
      // A snapshot reads the current rows.
      timeMicros = emissionNanos / 1000;
    }
    Matcher commit = COMMIT_LSN.matcher(source.path("sequence").asText());
    Matcher gtid = GTID.matcher(source.path("gtid").asText());
    boolean hasGtid = gtid.matches();
    return new SourcePosition(
        offset < 0 ? Log.NONE : log,
        Math.max(0, offset),
        commit.lookingAt() ? Long.parseLong(commit.group(1)) : 0,
        source.path("txId").longValue(),
        timeMicros,
        emissionNanos,
        hasGtid ? gtid.group(1).hashCode() : 0,
        hasGtid ? Long.parseLong(gtid.group(2)) : 0);
  }

  static SnapshotPart parseSnapshotPart(JsonNode payload) {
    return switch (payload.path("source").path("snapshot").asText()) {
      case "first", "first_in_data_collection" -> SnapshotPart.FIRST;
      case "true" -> SnapshotPart.MIDDLE;
      case "last", "last_in_data_collection" -> SnapshotPart.LAST;
      default -> SnapshotPart.NONE;
    };
  }

  /** Debezium has sent the finer units since version 2.6. */
  private static long parseNanos(JsonNode object) {
    long nanos = object.path("ts_ns").asLong();
    long micros = object.path("ts_us").asLong();
    return nanos != 0
        ? nanos
        : micros != 0 ? micros * 1000 : object.path("ts_ms").asLong() * 1_000_000;
  }
}
